# With a bucket, the right disks were refused after a restore was taken back

Ids: break-storage4-1
State: fixed
Found by: an independent tester of the fixes to replication, on 707707ae

## How it showed

On three nodes, a restore was begun and taken back with no write, twice. The real disks then waited as old ones, in 2 runs of 2. After a rehearsal that had shared the bucket, once was enough. Nothing was lost.

## Cause

A node on an empty disk heeds the bucket's notes of every history. At the gate it copied them all into its own file, where they later counted against the real disk. The [note in the bucket](known-44-notes-off-the-disk.md) brought this in.

## Fix

When an empty disk gets its history, the node joins its notes again for that history, as its next start would.

## Test

`TestARestoreCanBeTakenBackWhateverHistoriesTheBucketHasSeen`. Without the fix, the nodes never catch up. The tester's script prints `the right disks serve`.

## Cost

None that was seen.

## Attempt to break it

An independent tester reran the script on 54ee2856, which passes. On one node and on three, they took back a restore in a bucket that had three histories, and started on empty disks with and without `--lost`. They found nothing.
