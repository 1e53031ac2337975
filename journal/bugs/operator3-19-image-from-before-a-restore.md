# An image from before a restore served, though the bucket had a later note

Ids: operator3-19
State: a limit, without a bucket, a worker or a caller who has seen the restored cluster; see [a restore says what it is](../restore-says-what-it-is.md). What follows describes f12b5150.
Found by: an independent tester of the operator's procedures, on 560e7826

## How it showed

A lone node was imaged, and then restored from a backup. The restored cluster confirmed a batch. When the machine came back from the image, it served without that batch. It showed in 2 runs of 2.

## Cause

A node left out the bucket's notes of other histories, since they may be a rehearsal's.

## Fix

A note in the bucket now lists its cluster's addresses. Once its history has had a write or an outcome, it also lists the other notes that the bucket had at that start.
A node waits if such a note lists the very note that the bucket still has of the node's history, and both have the node's own address. If that one has moved since, its history has been chosen again or never stopped, and the node starts.
No clock is asked. The code is in `internal/storage/replica/sharednote.go`.

**The second fix** needs no bucket. A backup lists its cluster's addresses. If a ledger is restored at one of them, then from its first write or outcome the marks of each node whose notes show that it has run the old history name the history that it has replaced there (`internal/coordinator/mark/restored.go`).
A node of that history which still has that address stops at such a mark, until it is started with `--lost`. A rehearsal makes no such mark, since it has no notes. Nor does a node on a new machine, whose mark may replace the caller's.

## What is left

With no bucket and no such caller, every byte that the nodes can read is as it would be if a sound cluster had been switched off when the images were made. That must start by itself, as in [known-44](known-44-notes-off-the-disk.md#what-is-left), so no fix is possible.
The bucket shows nothing if it was down during the write and ever since. If no node kept its address and its notes, the restored cluster is byte for byte a rehearsal, and nothing that it makes may stop the nodes.
Nor do marks order two restores of the same backup: neither is made from the other.

## Test

`TestTheBucketShowsThatMachinesAreImagesFromBeforeARestore`, on one node and three. Without the fix: `a node serves from the wrong disk`. The tester's script prints `the node waits`.
`TestTheBucketsNoteOfAnotherHistoryCounts...` has the cases that must not count. `TestKnownBugAnImageFromBeforeARestore...` shows what is left.
`TestAnImageFromBeforeARestoreStopsForACallerWhoHasSeenTheRestoredCluster` fails without the second fix, on one node and three. `TestTheMarkOfARehearsalStopsNoNode...` holds what must stay.

## Cost

Two fields in the bucket's note. A rehearsal that writes, shares the bucket *and* has a real node's address looks like a restore. If the real cluster has been idle since, it waits at its next start, and `--lost` then loses nothing. docs/recovery.md already said to use other addresses.

Since the second fix, a rehearsal that was given a copy of the real *notes*, and has a real address, stops the real cluster when one of its users calls that. `--lost` then loses nothing.
A restored cluster's marks are up to 220 bytes longer, and a manifest has two more optional fields.

## Attempt to break it

An independent tester reran the script on 54ee2856, which passes. They took one node, and three, through about 20 starts each: three restores, images of each history, `--lost`, lost notes and empty disks. Each start served or waited as it should.
A sound node was refused after [a move to a rehearsal's address](break-storage6-2-move-to-the-rehearsals-machine.md), which is fixed.

The second fix: an independent tester found [break-storage8-1 and break-storage8-2](break-storage8-1-rehearsal-in-its-own-network.md).
