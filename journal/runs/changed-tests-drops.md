# Tests that changed with the fixes of drops

| test | change | reason |
| --- | --- | --- |
| the ledger's `belief_test.go`, `blobs_test.go`, `drop_test.go`, `lost_test.go` and `entries_test.go`, and the API's `audit_test.go` | Where a day passed on the wall clock before a drop, it now passes on the cluster's clock too. No assertion changed. | A wall clock alone must no longer delete inputs ([operator3-10](../bugs/operator3-10-clock-leap-and-a-drop.md)). |

## Verdict

Not yet given.
