# A node with a fast clock deleted the bucket's only copy of an output

Ids: b2-known-5
State: fixed
Found by: an independent test of the known bugs, on 88c8937c

## How it showed

One node was two hours ahead. A batch was dropped, and that node began to delete its output. Meanwhile the same job was accepted in another batch. The bucket was then without it, and `wait` exited 0.

## Cause

An object's age decided that no entry could still come for it. The node that took the second delivery found the object young, and relied on it. The other found it old.
A clock that is behind did the same, since a negative age passed for young. 693f4dd3 had spared only a process's own objects.

## Fix

[The log orders deleting and naming](../clearing.md), with a bucket and without. An object that the ledger has given up is not reused. Each deletion has a line in the node's log.

The same clock made a node take a backup's pin for ended, and delete what that backup still needed. A node must now also see the pin go without a renewal for 15 minutes.

## Test

`TestNoOrderOfASweepAndAnEntryLosesANamedBlob` in `internal/coordinator/blobsync` lost the blob in 10 of its 16 cases before the fix. It replaces the test of the ten minutes for which the ledger's answer was believed.
`TestAnOutputThatWasClearedOnItsWayIsAskedForAgainAtNoCostToItsWorker` has the ledger's side. `TestANodeWhoseClockIsAheadRespectsABackupsPin` fails without the fix. The tester's script passes.

## Cost

Two commands and one table in the ledger. A node deletes nothing while it cannot write to the log.

## Attempt to break it

An independent tester: Three nodes, with and without versitygw, ran about 95 rounds of submit, download and drop of the same outputs, while all copies were backdated by three hours and nodes were killed or paused. Every download matched a native run, and a backup was whole. The original script passes.
