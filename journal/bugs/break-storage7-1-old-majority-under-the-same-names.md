# An old majority with later claims went on, though it reached a restored node

Ids: break-storage7-1, break-storage7-2
State: fixed
Found by: an independent tester of the fixes to restores, on 15eefc36. The tester of [break-storage6-4](break-storage6-4-node-of-an-earlier-restore.md) had read the first case from the code.

## How it showed

All nodes but node 3 were cut off together. The operator restored a backup on node 3 and on new machines, under the same host names, so no node was moved.
The link came back, and the old site still had the old addresses for those names. The old nodes could reach the restored node 3, and went on. A lab at their site submitted 10 batches.

| id | trigger | confirmed, and not in the restored cluster | without the trigger |
| --- | --- | --- | --- |
| break-storage7-1 | Of three nodes, the old two had started less than an hour before, with clocks that were an hour ahead. | 7 and 6, in 2 runs of 2 | The old nodes stopped, and none was lost, in 2 runs. |
| break-storage7-2 | Of five nodes, the old four were restarted one at a time, after the restore and while still cut off. All clocks were right. | 7 and 8, in 2 runs of 2 | The same, in 1 run. |

In one more run of the second, the script restarted the nodes without waiting for each. They lost their leader and waited at the gate, and nothing was lost.

## Cause

[The fix of operator3-12](operator3-12-frozen-majority-outlives-a-restore.md) stops a caller only if the restored cluster has the later claim to its seat. If the node has not moved, that is the later start by the machines' clocks.
Both triggers give the old nodes the later one. Before that fix, no old majority stopped at all.

## Fix

No start's time is compared any more. A node that asks another to follow or to vote, and finds a running node of another history, stops unless its own history is shown to be the later. The code is in `internal/storage/replica/rival.go`.

- **Lineage comes first.** `restore` records the new history in the state, and snapshots and backups hand that on. So a history knows each restore that it has been through, and is later than those and than any founded one.
- **If neither descends from the other**, as when one backup is restored twice, the caller stops if its history has ever started the node that it called. That address has been taken from it since.
- **If it has not**, it was restored with `--lost` for that node. It goes on if it has moved a node since, or if the callee finds the caller's history at an address of its own. The callee's side is then stopped by its own calls. Otherwise the caller stops.
- With stale host names, two such histories can each find the other at an address that it had. Both then stop: a node that was stopped without lineage answers the other side for 10 s more.

Only a caller ever stops, and only for a node of the same cluster at an address that it dials. So a rehearsal at addresses that the cluster never had cannot stop it, and nor can a worker.

Two other ways were weighed. Counting restores does not order two histories, since an older backup may be restored later. To stop the callee too would let a rehearsal that kept one real address in its files stop the real cluster.
So an old majority that is only called, and [reaches no restored node](operator3-12-frozen-majority-outlives-a-restore.md#what-is-left), still goes on.

A restore that was *taken back*, but whose majority was left running, is not stopped by the disks that it came from. It is the same as break-storage7-2 with the roles swapped, and there the restored side must go on.

## Test

`internal/storage/replica/rival_test.go` gives the old side the later claims, on three nodes and five, for each kind of lineage. With the old rule, `TestAnOldMajorityStopsAtTheRestoredNodeWhateverItsClaims` fails in all its eight cases, and so do the other
four tests that run two clusters. `check/bugs/fixed/cut-off-site-with-fast-clocks.sh` and `break-storage7-2.sh` print `the restored cluster has all 10`.

## Cost

One key in the state for each restore, and one field between nodes. No format has risen: earlier builds keep the key and ignore it. A restore by an earlier build left no record, and counts as unrelated to other restored histories.

These now stop a cluster whatever the clocks say, until the other node is switched off and the cluster's nodes are started again. Nothing is lost by that.

- A node that still runs from a restore that was taken back, at an address that the cluster dials.
- A node that still runs from an unrelated restore, and cannot reach the cluster within 5 s of being called by it, unless a node has moved since.
- A cluster that was founded anew with the same files, at one of those addresses.

In the second case the old side may also be a whole majority, which then goes on alone, as it did before. A node that stops without lineage takes 10 s longer to exit.

## Attempt to break it

An independent tester reran both scripts on ee0e61e6, which pass. Shortly before that commit they made 20 restores under writes, on three nodes and five, each without a frozen minority that then thawed.
Half were of the last history's backup, and half of the first. Only old nodes stopped, and every confirmed write was there.

They also left a node that the later cluster could call, but that could not call it. A founded history and a parent stopped nobody. A sibling [stopped the later cluster](break-storage6-4-node-of-an-earlier-restore.md#what-is-left), as "Cost" says.
Two whole majorities that each reach the other were not run.
