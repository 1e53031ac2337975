# A staged batch that no worker could start stopped one that fitted

Ids: b2-stress-6
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

The second batch ran only once the first was cancelled.

## Cause

Workers stage the oldest batch first, and keep it. The second was never staged, so its admission test was never given.

## Fix

If a worker has left a batch out, and has had no run of those that it holds for 20 s, its node puts those last. They come forward again when it is given one of their runs.

## Test

`TestAStagedBatchThatStandsStillLeavesTheDiskToAnother` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

The second batch waits 20 s, and the first may be fetched twice.

## What else was tried or weighed

Staging only what a worker could start would shut out those that can only check. Rotating the batches would fetch them in turn for ever.

## Attempt to break it

An independent tester: Its script passes. If an admission test takes over 20 s to set, a paused batch now takes the disks from an urgent one for good (b2-rooms-4).
