# A night with a shared input starved an urgent job

Ids: b2-rooms-3
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

The job reached its deadline with no run, while about 100 of a lower priority passed.

## Cause

Room was kept only against smaller jobs. That comparison counted the night's shared input in each of its jobs, and left out that a first run needs its disk twice.

## Fix

`needsMore` also compares the disk that the job would add on that worker with what the other batch's next job would add.

## Test

`TestANightWithASharedInputDoesNotStarveAnUrgentJob` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

Slots stand idle while room is gathered, in more cases than before.

## What else was tried or weighed

Keeping room for every higher priority, whatever the sizes, would not help a job of equal priority. It was not built.
