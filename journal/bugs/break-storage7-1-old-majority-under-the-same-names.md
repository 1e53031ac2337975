# An old majority with later claims went on, though it reached a restored node

Ids: break-storage7-1, break-storage7-2
State: open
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

None was built, and none is shown to be impossible. Claims do not say which of two histories came later. A restored node that stopped every caller of the history that it came from would cure both cases,
but so would a rehearsal stop the real cluster, whatever its claims. Until then, switch the old machines off, or restore at new addresses with `cluster nodes`: a move outranks any start.

## Test

`check/bugs/break-storage7-1.sh` and `check/bugs/break-storage7-2.sh`, which are expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
