# Tests that the fix of break-client6-1 changed

| test | change | reason |
| --- | --- | --- |
| the script `added_again` | It no longer leaves a log in the folder before the repeat that must succeed. **That is less strict.** A new name there must now be refused. | To overlook new names kept stale outputs. The case with the log is now `check/bugs/clients3-7.sh`, which is expected to fail. |
| the same | The cases of another variable and another file use a fresh batch, and the file keeps its size and time. | Otherwise the changed folder alone would have them refused. |

Nobody else has checked these yet.
