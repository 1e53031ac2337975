# Tests that were changed with the fixes of operator-7, clients-15 and clients-16

| test | change | reason |
| --- | --- | --- |
| the helper `giveBucket`, in `cmd/twinstep/bucket_test.go` | Split into `newBucket` and `use`. It does what it did before. | A new test gives the bucket to one node at a time. |
| `TestAStatementHasEveryFieldOfASpec` | It sets the new field of a mount, and checks its encoding. | The test demands that of every new field. |
| three literals of `Mount`, in `internal/protocol/chunk/folder` | Each has a zero for the new field. | They would not compile. |
| the script `failures` | `report cold` must succeed, as it had to before. It must still print `Check first`. | `report` exits 0 whatever its answer. The script had been changed to expect a failure, and so failed. |
| the script `built_on` | Tuesday and Wednesday take `restart.in=restart.out`. Every assertion is as it was. | Their jobs never opened the earlier output, which now makes `report` answer `check-first`, where the script needs a `Yes` to start from. |

An independent tester read the changes to the two scripts, and found them as strict as before. `built_on` changes only its set-up, and `failures` has its old demand back. The first three rows were judged only by this table.

Another independent tester read the changes of those three rows. They are as strict. `giveBucket` gives the same bucket to the same nodes, the statement's test only gains a check, and the literals only gain a zero.
