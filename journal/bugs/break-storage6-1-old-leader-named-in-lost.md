# An old majority went on beside a restore that had named its leader in `--lost`

Ids: break-storage6-1
State: fixed
Found by: an independent tester of the fixes to restores, on 54ee2856

## How it showed

Nodes 1 and 2 were cut off together. The operator had one spare machine, so moved the follower, named the leader in `--lost`, and restored a backup.
Once the link was back, the old pair confirmed 12 of a lab's 20 batches, which the restored cluster never had. It showed in 2 runs of 2.

## Cause

[A restored node](operator3-12-frozen-majority-outlives-a-restore.md) stopped only a caller whose own seat had been taken. The leader's had not, and its follower had no reason to call.

## Fix

If the restored cluster has never started the caller's node, it compares the claims of the nodes that both have started. Two majorities always have one in common.
[A later fix](break-storage7-1-old-majority-under-the-same-names.md) has replaced that rule with one that compares no claims.

## Test

`TestARestoreWithoutANodeStopsTheOldMajority` has the case. `check/bugs/fixed/restore-on-one-spare-machine.sh` fails without the fix, and prints `the restored cluster has all 20` with it.

## Cost

The cost of operator3-12, and [break-storage6-4](break-storage6-4-node-of-an-earlier-restore.md), now also hold for a rehearsal or a cluster that ran with `--lost` for the caller.

## Attempt to break it

An independent tester reran the script on 15eefc36, which passes, and tried to make the rule stop a sound cluster on right clocks. It did not. They tried, with a write after each step:

- An ordinary `--lost`, a lost majority, and `--no-machine`.
- A restore with `--lost`, and then the lost node on its old disk and on an empty one, restarts, and growth to five nodes.
- Two restores that each left out another node, with a frozen node of the first that thawed. Then a move, and a rehearsal with `--lost` at new addresses.
- Five nodes, restored with `--lost 1,2`, whose old nodes 1 and 2 thawed.

Only old nodes stopped. These runs had no bucket and no load. An old majority that was replaced [under the same host names](break-storage7-1-old-majority-under-the-same-names.md) could still go on, which has been fixed since.
