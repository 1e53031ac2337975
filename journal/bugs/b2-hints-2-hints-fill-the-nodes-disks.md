# Hints of ended jobs fill a node's disk, and submissions are then refused

Ids: b2-hints-2
State: fixed in part
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed, and its cause

Kind: hang, in plain use. Promises: P86, and docs/internals/small-batches.md ("deleted when it ends").
Trigger: small batches on workers with two slots, and no bucket. Each job leaves three copies of its memory on the node. Five jobs of 48 MB, with one line of output each, fill a disk of 1 GB to its reserve. An input of 100 MB then gets 507, and `cluster status` says that it cannot store large outputs. A fleet may write three times 256 GiB for one batch.
Cause: `dropHints` (internal/protocol/ledger/hints.go) only releases the blob. It stays for `OrphanAge`, two hours, and `makeRoom` (internal/storage/blob/room.go:92) evicts only loose uploads. `wantsHints` (schedule/hurry.go) does not ask what room the nodes have.
Repeats: 3 of 3. With one slot there are no hints, and the job runs.

## Fix

With no bucket, a node takes hints only while those of the last two hours have less than half of the room above the reserve. It refuses the rest before they are uploaded, and those checks run in one piece.

**Still open:** hints stay for two hours, so an input that needs more than the other half is refused meanwhile. A node that restarts forgets what it has taken.

## Test

`TestHintsTakeAtMostHalfOfTheRoomUntilTheyHaveBeenSwept` in `internal/coordinator/blobsync` checks the sum. The find's script passes with its input of 100 MB, and with 300 MB. It now has 450 MB, and is expected to fail.

## Cost

Small batches lose their speed-up while the nodes are short of room.

## What else was tried or weighed

The first form refused a hint only after its upload. Those uploads filled the disk to its reserve all the same. Deleting a hint at once would need an exception to the rule that every deletion is logged after a wait.
