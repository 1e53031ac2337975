# A node that was left from an earlier restore stopped a later cluster

Ids: break-storage6-4
State: open
Found by: an independent tester of the fixes to restores, on 54ee2856

## How it showed

Nodes 2 and 3 of a restored cluster started with their clocks an hour ahead. Node 1 froze. The other two were restored again within that hour, on right clocks, with `--lost 1`.
When node 1 thawed, both exited with status 2. It showed in 2 runs of 2, and not if the clocks had been right.
Nothing was lost: once node 1 was off, they started with `--lost 1` and had their batch.

## Cause

[The fix of operator3-12](operator3-12-frozen-majority-outlives-a-restore.md) compares claims of two histories. If no node has moved, only the clocks order those.
The same clocks [let an old majority go on](break-storage7-1-old-majority-under-the-same-names.md) if it was replaced under the same host names.

## Fix

None was built. A node could stop others only while it has a leader, which the one that is left has not. But a restored cluster that has lost its leader would then let an old majority confirm writes, which is worse than a stop.
For the same reason the fix of operator3-12 stays.

## Test

`check/bugs/break-storage6-4.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

Not yet made.
