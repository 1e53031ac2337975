# A paused batch's input was fetched between the legs of another

Ids: b2-rooms-8
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e, as a lead

## How it showed

The disks could not hold both inputs, and workers fetched them in turn.

## Cause

A worker is idle during the other party's leg. Since the fix of b2-stress-6, it then gave its disk to the paused batch.

## Fix

A paused batch puts no other last, as in [b2-rooms-4](b2-rooms-4-paused-batch-takes-the-disk-for-good.md).

## Test

`TestAPausedBatchIsNotFetchedBetweenTheLegsOfAnother` in `internal/testbed/sim` fails without the fix. On the real programs, two workers now fetch 392 MB in three legs, where they fetched 1,694 MB.

## Cost

None is known. Two batches that are not paused, and do not fit together, still take the disk in turn.

## What else was tried or weighed

Nothing.
