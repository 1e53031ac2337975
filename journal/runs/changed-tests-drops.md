# Tests that changed with the fixes of drops

| test | change | reason |
| --- | --- | --- |
| the ledger's `belief_test.go`, `blobs_test.go`, `drop_test.go`, `lost_test.go` and `entries_test.go`, and the API's `audit_test.go` | Where a day passed on the wall clock before a drop, it now passes on the cluster's clock too. No assertion changed. | A wall clock alone must no longer delete inputs ([operator3-10](../bugs/operator3-10-clock-leap-and-a-drop.md)). |

## Verdict

An independent tester compared each with 00d50ebd, on 707707ae. **They are as strict.** No assertion changed, and the old ones relied on the bug, that a wall clock alone ends the day.
The random entries now move the cluster's clock too, so their seeds play other stories than before. Without that they would prune nothing.
