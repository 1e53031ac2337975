# Tests that the fix of break-client6-1 changed

| test | change | reason |
| --- | --- | --- |
| the script `added_again` | It no longer leaves a log in the folder before the repeat that must succeed. **That is less strict.** A new name there must now be refused. | To overlook new names kept stale outputs. The case with the log is now `check/bugs/submit-after-repeated-program-add.sh`, which is expected to fail. |
| the same | The cases of another variable and another file use a fresh batch, and the file keeps its size and time. | Otherwise the changed folder alone would have them refused. |

An independent tester read both on d9bff624. The second is as strict, and better aimed. The first is weaker, as it says, but rightly so: the old line required the very rule that kept stale outputs,
and its case was kept as a known bug. [The fix has since been undone](changed-tests-break-client7.md).
The same commit's changes to `reviewer`, `times_beyond_doubt` and `folder_test.go` only add cases, and none depends on the machine's speed.
