# A night with a shared input starved an urgent job

Ids: b2-rooms-3
State: open
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

The job reached its deadline with no run, while about 100 of a lower priority passed.

## Cause

Room was kept only against smaller jobs. That comparison counted the night's shared input in each of its jobs, and left out that a first run needs its disk twice.

## Fix

None yet.

## Test

`TestKnownBugANightWithASharedInputStarvesAnUrgentJob` in `internal/testbed/sim` is expected to fail.

## Cost

None.

## What else was tried or weighed

One attempt also compared the disk that the job would add on that worker with what the other batch's next job would add. This test and the script passed with it.
But `TestAnInputOf50GBCountsOnceAgainstADisk` failed: of two batches whose inputs do not fit together, 97 jobs were open after three times the ideal time. So it was undone.
Using that comparison only for a higher priority was not tried.
