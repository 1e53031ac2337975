# Tests that changed with the fixes of break-jail2-5, clients2-9 and break-client4-1

| test | change | reason |
| --- | --- | --- |
| `check/bugs/break-jail2-5.sh` | Removed. | It passes. `TestAStaticVariableCanBeProtected` has its case, and is an ordinary test. |
| `TestKnownBugAClockThatDoesNotExistGivesATime` | It is now `TestAClockThatDoesNotExistIsRefused`, with no mark. | It passes. |
| `check/bugs/guess-sends-unread-file.sh` | Its model puts the name `grid_1` together as it runs. | Its old case is fixed, and is in the script `named_for_all`. It shows what is left. |
| The golden trace's digest and the corpus's pinned roots | Recorded again. | States now hold protected static pages and the threads' waits. The comparisons with native runs are unchanged. |

## Verdict

An independent tester read each change on 6586a969, and accepts all four.

- `TestAStaticVariableCanBeProtected` has the removed script's case, adds a closed page, and also runs from a saved state. It does not go through `exec`, which the fix did not touch.
- The test of the clock lost only its mark.
- `break-client4-1.sh` still shows what is left. Its old case is the first of `named_for_all`, which is as strict.
- New digests are to be expected, since the dynamic linker's `mprotect` is now in the state. The tester did not derive them.
