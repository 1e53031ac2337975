# A lone node on an old or empty disk answered, and confirmed writes

Ids: checker-2, promises-8, known-44, known-26
State: fixed wherever the node can know; [a second fix](known-44-notes-off-the-disk.md) has narrowed what is left
Found by: the review of 7d183a9, in its check of the promises and its reading of the known limits

## How it showed

The only node came back with an older copy of its disk. `status` exited 0 without a confirmed batch, and `submit` confirmed new work.
On an empty disk it founded a new cluster. A copy from before the cluster grew did the same (known-26). By reading: a bit that flipped in the
last entries before a power cut lost them in silence (known-44).

## Cause

Only other nodes told a node what its disk lacks, and a lone node has none. The note of its last entry was never synced.

## Fix

Every answer, and a worker's orders, carry a mark: how far the ledger has come and a digest of its last records there, signed with a key
that only nodes have. Workers, the command line and both clients keep the latest and send it back. A lone node checks it before the call.
If its ledger does not bear the mark out, it notes that on its disk and exits with status 2. A grown cluster's marks stop a copy of its first node.
A restore or `--lost 1` begins a new era, in which older marks prove nothing. Nor does a mark of a later era, so a start on the wrong
directory cannot stop the true node. `internal/coordinator/mark` has the rules. The note of the last entry is now synced before the entry is confirmed.

## What is left

This was written before [the nodes kept notes](known-44-notes-off-the-disk.md), which has the present state.

A node whose disk and configuration were rolled back together is, bit for bit, a sound node of that earlier day. So is a caller who has seen nothing since.
The sound node must serve that caller, so the copy does too. No fix can tell them apart. Ending old tokens when the cluster grows does not help,
since the copy never hears of it. An empty disk could be told by a note beside the configuration, but the service gets that read-only. There, only `admin.token` is known.
A disk from before a restore ignores the restored node's marks, since the restore may have been a rehearsal. Users still learn that history was rewritten.

## Test

`cmd/twinstep/marks_test.go`, `TestACopyOfTheLoneNodeConfirmsNothingToThoseWhoKnowThatTheClusterHasGrown`, `LostHistory` in Python, and
`TestAFlippedBitInTheLastEntryBeforeAPowerCutIsFound`. With the check of marks off, the Go tests printed "it confirmed a write", or waited in vain for the node to stop.
Without the sync, the damaged disk opened with no error. The reproduction of promises-8 prints "every rule held". That of known-26 passes only because the
operator, who has used the grown cluster, calls the copy first. Two tests that are marked as expected to fail show what is left.

## Cost

A lone node syncs twice for each commit, and reads its counters for each answer. A header of about 250 bytes, a field in `Orders`, a file `era` on a lone
node, and a small file for each worker and user. To start afresh with an old configuration now takes `--lost 1`.

## Attempt to break it

An independent tester found that three nodes which all had old or empty disks were not covered: [core-5](core-5-every-disk-old-or-empty.md).

A second tester, on 03a9e80, reran promises-8 and known-26, which pass, and asked who can stop a healthy node. It found no way without a
true mark. But a *copy* of a data directory that runs elsewhere makes true marks: one write to such a copy, and the same user's next call
stopped the real node. The node cannot tell that from having been moved, so this stays, and docs/recovery.md now says how to rehearse.
`--lost 1` cures it, and loses nothing.

Its verdict on "What is left": for an old disk the argument holds, and no fix is possible. For an empty disk it does not show that. A
cluster could refuse to be founded without a flag, at the price that one command no longer serves every start. What is exposed is a write
with `admin.token` from a user who has no mark.

The second fix: see [known-44](known-44-notes-off-the-disk.md#attempt-to-break-it).
