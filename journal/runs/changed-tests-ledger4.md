# Tests that the last fixes to disputes and recalls changed

| test | change | why |
| --- | --- | --- |
| the tests of break-last8-1, leads6-5, and operator3-11's advice | They are renamed, and no longer expected to fail. The first also wants no suspicion. | The bugs are fixed. |
| `TestADroppedLieIsHeldIfAColluderIsConvictedUnderALaterName` | The same. An hour passes, and the leader takes up the backlog. It then wants a blocked recall, where any hold would do. | The earlier name's results are a backlog, which no fix could have reached without a leader. It still fails without the fix. |
| `TestNoOrderOfEntriesStopsANode` | Also takes back a `GiveUp`, and closes the accounts. It draws no other random number. | Two new commands. |
| `check/bugs/checker5-2.sh` | Moved to `fixed/`, unchanged. | The bug is fixed. |

An independent tester read each change, on 4066586b. All are as strict as before, or stricter. The hour in the second row is needed, since a backlog of another name waits for the leader, and the test now wants exactly one blocked recall.
The new tests go by the ledger's clock, and not by the machine's.
