# A node that was left from an earlier restore stopped a later cluster

Ids: break-storage6-4
State: fixed, since [a restore says what it is](../restore-says-what-it-is.md); two restores that know nothing of each other both stop, by design. What follows describes f12b5150.
Found by: an independent tester of the fixes to restores, on 54ee2856

## How it showed

Nodes 2 and 3 of a restored cluster started with their clocks an hour ahead. Node 1 froze. The other two were restored again within that hour, on right clocks, with `--lost 1`.
When node 1 thawed, both exited with status 2. It showed in 2 runs of 2, and not if the clocks had been right.
Nothing was lost: once node 1 was off, they started with `--lost 1` and had their batch.

## Cause

[The fix of operator3-12](operator3-12-frozen-majority-outlives-a-restore.md) compares claims of two histories. If no node has moved, only the clocks order those.
The same clocks [let an old majority go on](break-storage7-1-old-majority-under-the-same-names.md) if it was replaced under the same host names.

## Fix

At first none was built. A node could stop others only while it has a leader, which the one that is left has not. But a restored cluster that has lost its leader would then let an old majority confirm writes, which is worse than a stop.

[The fix of break-storage7-1](break-storage7-1-old-majority-under-the-same-names.md#fix) asks no clock. A later restore that descends from the earlier one ignores it. If both are of one backup, as here, the node that is left
asks at the addresses of its own peers before it answers. It finds the caller's history there, so it stops nobody, and is stopped itself.

## What is left

If neither restore descends from the other, and the node that is left can be called by the later cluster but cannot call it, it still stops that cluster. Nothing is lost: switch it off, and start the others again.
It sees what the last node of a later restore would see, and there an old majority must stop, or it confirms writes that are lost. Only clocks could tell the two apart.

## Test

`TestARestoreWithoutANodeIsNotStoppedByThatNode` fails with the old rule for a parent, a grandparent and a sibling. `check/bugs/fixed/earlier-restore-with-fast-clocks.sh` prints `the later cluster serves`.
`check/bugs/earlier-restore-stops-later-one-way.sh` shows what is left, and is expected to fail.

## Cost

What is left now shows with right clocks too. With those, 50c21cca went on serving.

## Attempt to break it

An independent tester reran the script on ee0e61e6, which passes, and [made 20 such restores](break-storage7-1-old-majority-under-the-same-names.md#attempt-to-break-it) with no wrong stop.
They ran what is left, which showed in 2 runs of 2, and not if the second restore was of a backup of the first.
