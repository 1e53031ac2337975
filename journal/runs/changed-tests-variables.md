# Tests that the later fixes to the jail changed

| test | change | why |
| --- | --- | --- |
| `TestKnownBugACheckedStepReadsUndefinedX87Codes` | It is now the case `x87 codes` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. | It is fixed. |
| `TestKnownBugALabsFileHasNoCtime` | It is `TestChmodChangesTheCtimeOfALabsFile`, with no mark. | It is fixed. A new test shows what is left. |
| `check/bugs/jail-4.sh` | The model looks in `dict(os.environ)`. | The old case is fixed, and is in the script `python_settings`. |
| the script `as_in_linux` | It has one more member, and every member looks at a new link. | For clients2-9. |
| the corpus's `roots.txt` | Recorded again. | `fnstsw` is pinned. The comparisons with native runs are unchanged. |
