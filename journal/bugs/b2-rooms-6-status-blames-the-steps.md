# `status` blamed a job's steps for disk that its states take

Ids: b2-rooms-6
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

It said "234 MB of disk, mostly for its 2,000,000 steps". The steps took 34 MB.

## Cause

The message had its own copy of the sum, which the fix of K46 did not change.

## Fix

It asks `resources.MostlyForSums`, and the copy is gone.

## Test

`TestStatusDoesNotBlameStepsForTheDiskThatStatesTake` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

None.

## What else was tried or weighed

Nothing.
