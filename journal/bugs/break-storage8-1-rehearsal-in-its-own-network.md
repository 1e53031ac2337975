# A rehearsal in a network of its own stopped the real cluster

Ids: break-storage8-1, break-storage8-2
State: fixed
Found by: an independent tester of the fixes to restores and blobs

## How it showed

A restore was rehearsed at the real addresses, in a network that nothing real could reach, with a copy of the files and no notes. After one write there, the same user's `status` stopped every real node, in 2 runs of 2 (break-storage8-1).

And once a really restored cluster had restarted, its marks no longer stopped images from before the restore, in 3 runs of 3 (break-storage8-2).

## Cause

[The second fix of operator3-19](operator3-19-image-from-before-a-restore.md) took the same address for proof of a real restore, but a mark travels in the user's files. And it looked only for changes since the node's start.

## Fix

A node says that it has replaced a history only if its notes show that it has run that history. The documents have always told a rehearsal to leave the notes out.

Whether something has been changed is read from the ledger, against the counts of its backup. A first attempt asked the notes, and failed on three nodes: a follower may stop before it has noted the change.

## Test

`TestTheMarkOfARehearsalAtTheRealAddressStopsNoNodeIfItHadNoNotes`, and `TestARestartDoesNotTakeTheProofOfARestoreOutOfTheNextMark`. Both fail without the fix. Both of the tester's scripts pass.

## Cost

A restore on new machines under the old addresses makes no such marks. It cannot be told from this rehearsal.
A rehearsal at the real addresses with a copy of the real notes cannot be told from a real restore. Its marks stop the real cluster, until that is started with `--lost`.

## Attempt to break it

The same tester reran both scripts on 311ccb0f, on one node and three, and they pass. So does a rehearsal at the real addresses that shares the bucket, even once a node that began empty leads it.
A rehearsal that was given a copy of the notes as well, against docs/recovery.md, still stopped the real cluster. On 50c21cca it did not.

Another found [break-storage9-2](break-storage9-2-rehearsal-reads-the-real-notes.md). Old images, of one node and of three, still refused the mark of a cluster that had been restored twice and then restarted twice, also after a `--lost`.
A restore that only revoked a token again, or only had `--lost`, could still be taken back.
