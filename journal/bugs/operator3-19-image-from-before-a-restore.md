# An image from before a restore served, though the bucket had a later note

Ids: operator3-19
State: fixed if the cluster has a bucket
Found by: an independent tester of the operator's procedures, on 560e7826

## How it showed

A lone node was imaged, and then restored from a backup. The restored cluster confirmed a batch. When the machine came back from the image, it served without that batch. It showed in 2 runs of 2.

## Cause

A node left out the bucket's notes of other histories, since they may be a rehearsal's.

## Fix

A note in the bucket now lists its cluster's addresses. Once its history has had a write or an outcome, it also lists the other notes that the bucket had at that start.
A node waits if such a note lists the very note that the bucket still has of the node's history, and both have the node's own address. If that one has moved since, its history has been chosen again or never stopped, and the node starts.
No clock is asked. The code is in `internal/storage/replica/sharednote.go`.

## What is left

Without a bucket, only a caller's mark shows the restored history. A rehearsal at the same address on another machine makes the same marks, and its operator then calls the real node. So that mark cannot stop it.
The bucket shows nothing if it was down at either start or during the write, or if every node got a new address.

## Test

`TestTheBucketShowsThatMachinesAreImagesFromBeforeARestore`, on one node and three. Without the fix: `a node serves from the wrong disk`. The tester's script prints `the node waits`.
`TestTheBucketsNoteOfAnotherHistoryCounts...` has the cases that must not count. `TestKnownBugAnImageFromBeforeARestore...` shows what is left.

## Cost

Two fields in the bucket's note. A rehearsal that writes, shares the bucket *and* has a real node's address looks like a restore. If the real cluster has been idle since, it waits at its next start, and `--lost` then loses nothing. docs/recovery.md already said to use other addresses.

## Attempt to break it

An independent tester reran the script on 54ee2856, which passes. They took one node, and three, through about 20 starts each: three restores, images of each history, `--lost`, lost notes and empty disks. Each start served or waited as it should.
A sound node was refused after [a move to a rehearsal's address](break-storage6-2-move-to-the-rehearsals-machine.md), which is fixed.
