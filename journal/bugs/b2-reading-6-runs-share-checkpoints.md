# Runs of one job in two batches removed each other's checkpoints

Ids: b2-reading-6
State: fixed
Found by: an independent reading of the code, on 88c8937c

## How it showed

Only in a test. An heir would have started from step 0.

## Cause

The shared folder is named by the job's spec, and each run removed all else in it.

## Fix

A checkpoint's name ends in its attempt. A run removes only its own, and those of the attempt that it inherits. An heir reads any with the right prefix.

## Test

`TestARunLeavesTheSnapshotsOfTheSameJobInAnotherBatch` in `internal/worker` fails without the fix.

## Cost

If an heir is lost before its second checkpoint, one of the run before it stays for a day.

## Attempt to break it

An independent tester: The change was only read.
