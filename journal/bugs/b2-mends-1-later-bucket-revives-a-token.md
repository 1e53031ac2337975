# A restore trusted a bucket that was younger than the loss, and revived a revoked token

Ids: b2-mends-1
State: fixed
Found by: an independent attempt to break the latest fixes, on c3b59405

## How it showed

As in b2-moves-3, but the operator added a bucket between the start with `--lost` and the restore. No token ended, and the revoked owner's worker got a job.

## Cause

The record of the loss overruled only the machines' lists. Any bucket with one note of the history counted as complete, however late it had begun.

## Fix

A loss since the backup overrules the bucket too.

## Test

`TestARestoreAfterAStartWithLostEndsEveryTokenAgainUnlessItsBackupIsLater/with_a_bucket_that_came_later`. It failed before the fix.

## Cost

If a sound bucket could not be read at the loss, a later restore from before it ends every token with no need.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
