# A batch ran beside one of a higher priority

Ids: checker-6
State: fixed
Found by: the independent check of the promises

## How it showed

In the scenario `steering`, on 827e39b1 with seed 61011 and under faults, a batch of priority 1 started 22 of its 40 jobs while one of
priority 2 still had some to start. The rule allows half. No result was affected.

Simulated nights with two such batches showed it with no fault at all. On 7 to 25 workers, the lower batch started over half of its jobs in 7 nights of 40, and up to 37.

## Cause

A new batch queues only a few jobs on each worker, to keep a place for its first checks. The next batch in the order then took those places for its own new jobs, whatever its priority.
The record of the first run was not read again, so it is likely, but not shown, that this is what happened there.

## Fix

A place that a batch keeps on a worker does not go to a new job of a lower priority. Checks that are owed may still have it.

A lower batch still gets the workers that a higher one does not want, such as those too slow for its last jobs. In 200 simulated nights with slow workers, cheats or crashes, or none of those, that was under 15 of its 40 jobs.

## Test

`TestThePlacesThatABatchKeepsForItsChecksDoNotGoToALowerPriority` in `internal/protocol/schedule`. Without the fix, 16 to 32 jobs go first. With it, none does.

## Cost

While a batch of a higher priority is new, workers have shorter queues. No free slot is kept idle.

## Attempt to break it

Not yet made.
