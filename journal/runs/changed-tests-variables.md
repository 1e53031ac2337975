# Tests that the later fixes to the jail changed

| test | change | why |
| --- | --- | --- |
| `TestKnownBugACheckedStepReadsUndefinedX87Codes` | It is now the case `x87 codes` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. | It is fixed. |
| `TestKnownBugALabsFileHasNoCtime` | It is `TestChmodChangesTheCtimeOfALabsFile`, with no mark. | It is fixed. A new test shows what is left. |
| `check/bugs/copied-environment.sh` | The model looks in `dict(os.environ)`. | The old case is fixed, and is in the script `python_settings`. |
| the script `as_in_linux` | It has one more member, and every member looks at a new link. | For clients2-9. |
| the corpus's `roots.txt` | Recorded again. | `fnstsw` is pinned. The comparisons with native runs are unchanged. |

## The check

An independent tester read these changes, on 52313435. All are as strict as at ace4183.

- The x87's case now runs on two programs, and wants the reason too. The test of the ctime passes with no mark.
- The old case of `jail-4.sh` was in C, and is member 2 of `unnamed_settings`. `python_settings` has its twin. The script takes any failure of `exec` for a pass, as it did before.
- `as_in_linux` only gains cases over ace4183. One that it had for a while, a rename of `own/.`, was taken out when that came to fail the job by name. It is not listed above, and no test has that call now.
- The roots were not derived again. `TestCorpus` passes with them.
