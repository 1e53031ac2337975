# A blob that root put back from a backup stopped every backup

Ids: operator3-15
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Root followed docs/recovery.md, and the node's own user could not read the file. Each backup then failed with `permission denied`, and saved nothing.

## Cause

The procedure had no `chown`. And a copy that could not be opened counted as neither there nor missing. No node fetched another, no upload replaced it, and a backup ended at it.

## Fix

At first only the procedure was changed. Now the node also replaces such a copy with one from another node or the bucket, when it is read or scrubbed, and with an upload. If there is none, a backup saves the rest as `FILE.incomplete-TIME`, and the node's log names the file.

The copy is never set aside or taken for lost, or one wrong owner of the directory would have every output computed again. Bytes that no node may read cannot be in a backup, so the procedure keeps its `chown`.

## Test

`TestACopyThatCannotBeOpenedIsReplaced` and `TestABlobThatCannotBeOpenedDoesNotStopTheBackupOfTheRest` fail without the fix. `TestTheLastCopyIsNotLostBecauseItCannotBeOpened` holds what must stay.
The tester's script, with no `chown`, now ends with `could not tell: the rest was saved`. A copy of it that goes on from there submits the input again, and the next backup succeeds. Without the fix that copy fails.

## Cost

A fetch of a blob that is there opens it, where it only looked for its name. The incomplete backup says that no node has the blob.

## Attempt to break it

An independent tester reran the mended script on 196fde08, which passes. They tried nothing else.

The second fix: an independent tester, shortly before ee0e61e6, gave root the blobs of one node of three, of two, and of all, and then one node's directories.
While some node could read a copy, backups succeeded and the batch ended. With all three, the rest was saved, no blob was taken for lost, and an upload replaced the input on every node.
They found that such a copy of a lost blob kept its node `recovering`, by [the fix of operator4-3](operator4-3-follower-without-a-blob-that-came-back.md).
