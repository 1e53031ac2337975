# Tests that changed with the fixes of break-jail2-5, clients2-9 and break-client4-1

| test | change | reason |
| --- | --- | --- |
| `check/bugs/break-jail2-5.sh` | Removed. | It passes. `TestAStaticVariableCanBeProtected` has its case, and is an ordinary test. |
| `TestKnownBugAClockThatDoesNotExistGivesATime` | It is now `TestAClockThatDoesNotExistIsRefused`, with no mark. | It passes. |
| `check/bugs/break-client4-1.sh` | Its model puts the name `grid_1` together as it runs. | Its old case is fixed, and is in the script `named_for_all`. It shows what is left. |
| The golden trace's digest and the corpus's pinned roots | Recorded again. | States now hold protected static pages and the threads' waits. The comparisons with native runs are unchanged. |
