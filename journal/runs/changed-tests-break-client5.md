# Tests that the fixes of clients3-15 and break-client3-4 changed

| test | change | reason |
| --- | --- | --- |
| `TestTheStateSaysWhichInputsTheJobHasUsed` | It now reads the file that it has moved. The expected bits are the same. | To move a file no longer counts as reading it. `TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` checks that. |
| three literals of `Mount` in package `folder` | One more zero. | The struct has a new field. |
| `check/bugs/break-client3-4.sh` | Removed. | The bug is fixed, and its case is in the script `times_beyond_doubt`. |

## Check

An independent tester finds all three changes sound. The first test still expects the same three bits. It passes with the earlier `change.go` too, and the new test, which fails with that, pins the new rule for a moved file.
The literals change nothing. The case of the removed script is in `times_beyond_doubt`, which demands the refusal, and so is stricter.
