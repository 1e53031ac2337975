# Two nodes that thawed after a restore went on as a second cluster

Ids: operator3-12
State: a limit, if the old nodes reach no restored node, no bucket and no caller who has seen one; see [a restore says what it is](../restore-says-what-it-is.md). What follows describes f12b5150.
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Machines 1 and 2 froze. The operator moved both nodes, and restored a backup on machine 3. When the two thawed, they confirmed most of a lab's batches, which the restored cluster never had. It showed in 3 runs of 3.

## Cause

A node looked for another history only at the gate. A running node took a request of another history for a rehearsal's, and only refused it.

## Fix

A restored node that has caught up tells such a caller to stop, if that asks it to follow or to vote, and the restored cluster has started the same node later or at a later address.
The caller exits with status 2, and stores nothing. If it is started again, the gate holds it back for as long as the restored node answers.
That went by the clocks, and [a second fix](break-storage7-1-old-majority-under-the-same-names.md) has put lineage in their place.

**A third fix** is for a majority that reaches no restored node. If the restore has kept a node's address and its notes, it is no rehearsal, and [its marks say so](operator3-19-image-from-before-a-restore.md#fix) from its first write.
The old nodes stop when a caller shows one. Such a node also puts one in the bucket's note while it leads, and each leader looks there every 10 s.

## What is left

An old majority that hears nothing of the restore sees only that its minority is down, and must serve. And a restore on none but new machines makes the same marks and notes as a rehearsal, which must stop nobody. So no fix is possible there.
Nor can a caller who reaches both sides choose. With an old token, it sees one of its addresses answer with another history and other nodes, which is also [a rehearsal at that address](operator3-1-rehearsal-at-a-retired-address.md). There it must stay with the old majority.
By reading, the old nodes can also confirm a write in the moment between their thaw and that first answer, or until the leader has looked in the bucket.

## Test

`TestAMajorityThatMissedARestoreStopsWhenItReachesTheRestoredNode`. Without the fix, no node stops. The tester's script prints `the restored cluster has all 20`.
`TestAMajorityThatReachesNoRestoredNodeLearnsOfTheRestoreFromTheBucket` fails without the third fix.
`TestKnownBugAMajorityThatReachesNoRestoredNode...` shows what is left.

## Cost

One field between nodes. A rehearsal at the *present* address of a real node that is down now stops the real nodes, until it is switched off and they are started again. It looks the same as this restore.
The third fix lists the bucket's notes every 10 s, and reads those of other restored histories. A rehearsal that writes, shares the bucket and has a real address and a copy of the real notes now stops the running cluster, and it takes `--lost` to start that again.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. A rehearsal at other addresses, which shared the bucket, stopped no real node. Nor did 24 faults stop a restored cluster under load.

Another, on 54ee2856, found that [an old leader that was named in `--lost`](break-storage6-1-old-leader-named-in-lost.md) went on, which is fixed, and that [a node of an earlier restore](break-storage6-4-node-of-an-earlier-restore.md) could stop a later cluster, which is fixed too.

The second fix [was attacked](break-storage7-1-old-majority-under-the-same-names.md#attempt-to-break-it). Of the third, an independent tester tried only what must not stop, on ee0e61e6 and 311ccb0f:
rehearsals that shared the bucket, and a restore that was taken back with one `--lost`. The real nodes went on. For the marks, see [break-storage8-1](break-storage8-1-rehearsal-in-its-own-network.md).
