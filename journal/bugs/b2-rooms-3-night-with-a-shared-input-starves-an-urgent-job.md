# A night with a shared input starved an urgent job

Ids: b2-rooms-3
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

The job reached its deadline with no run, while about 100 of a lower priority passed.

## Cause

Room was kept only against smaller jobs. That comparison counted the night's shared input in each of its jobs, and left out that a first run needs its disk twice.

## Fix

Room is kept against every job of a lower priority, whatever its size. Sizes are compared only at equal priority.

## Test

`TestANightWithASharedInputDoesNotStarveAnUrgentJob` in `internal/testbed/sim` was a known failure. The find's script passes. Of 400 uneven nights, the same two miss their bound before and after (67 and 229).

## Cost

Slots can stand idle for a small urgent job too, while its worker gathers room.

## What else was tried or weighed

An earlier attempt compared the disk that each job would add. `TestAnInputOf50GBCountsOnceAgainstADisk` failed with it, so it was undone.
