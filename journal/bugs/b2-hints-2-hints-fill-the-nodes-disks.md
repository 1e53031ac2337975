# Hints of ended jobs fill a node's disk, and submissions are then refused

Ids: b2-hints-2
State: open
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed, and its cause

Kind: hang, in plain use. Promises: P86, and docs/small-batches.md ("deleted when it ends").
Trigger: small batches on workers with two slots, and no bucket. Each job leaves three copies of its memory on the node. Five jobs of 48 MB, with one line of output each, fill a disk of 1 GB to its reserve. An input of 100 MB then gets 507, and `cluster status` says that it cannot store large outputs. A fleet may write three times 256 GiB for one batch.
Cause: `dropHints` (internal/protocol/ledger/hints.go) only releases the blob. It stays for `OrphanAge`, two hours, and `makeRoom` (internal/storage/blob/room.go:92) evicts only loose uploads. `wantsHints` (schedule/hurry.go) does not ask what room the nodes have.
Repeats: 3 of 3. With one slot there are no hints, and the job runs.
A fix that nobody has built: let `makeRoom` evict blobs that only a hint has named, and refuse hints well above the reserve.

## Test

`check/bugs/open/hints/2-hints-fill-the-nodes-disks.sh` is expected to fail.
