# One fast clock deleted the uploads and checkpoints of other machines

Ids: b2-reading-5
State: fixed, but not on a file system whose clients give the dates
Found by: an independent reading of the code, on 88c8937c

## How it showed

Only in tests. A node that is a day ahead cleared every node's incoming uploads. A worker did the same to its owner's shared checkpoints.

## Cause

Both compared their own clock with dates that the bucket or the file server had given.

## Fix

Each makes a new entry there, and measures ages from its date. Nothing in either place is confirmed, so a wrong age costs only time.
Where clients date their own files, as on Lustre, a worker that is a day ahead still removes the checkpoints of others.

## Test

`TestAFastClockRemovesNoOtherMachinesSnapshots` in `internal/worker` fails without the fix. `TestANodeWhoseClockIsDaysAheadSweepsNoYoungUpload` in `internal/storage/blob/s3` fails if the sweep goes by the node's clock.

## Cost

One small object an hour for each node. A bucket or a folder that takes no new entry is not swept.

## Attempt to break it

An independent tester: The change was only read.
