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

That was not all. Near its end, a batch gives no job to a worker that is slow or has lately lost a run. A lower batch with more jobs left took those workers, and so kept pace with it.

## Fix

A place that a batch keeps on a worker does not go to a new job of a lower priority. Checks that are owed may still have it.

That first fix left a lower batch the workers that a higher one does not want. In 200 simulated nights that was under 15 of its 40 jobs, but on real processes it was all of them.

**The second fix.** A worker that could run a batch's jobs, and is passed over for a quicker one, starts no job of a lower priority while that batch has jobs to start. This holds only while the batch has
granted a run within its last run time, so one that is stuck keeps nobody idle.

## Test

`TestThePlacesThatABatchKeepsForItsChecksDoNotGoToALowerPriority` in `internal/protocol/schedule`. Without the fix, 16 to 32 jobs go first. With it, none does.
`TestTheWorkersThatABatchFindsTooSlowStartNoLowerPriorityAheadOfIt` fails without the second fix. With it, the rule held in `steering` with the first seed and two others. That is weak evidence, since it had broken in only one run of four.

## Cost

While a batch of a higher priority is new, workers have shorter queues. A slow worker makes only checks while a higher batch starts its last jobs, and may be idle then. With a stream of small batches of a high priority, that can be most of the time.

## Attempt to break it

An independent tester, on 18ce5f0, played `steering` with the first seed, and **it still broke the rule**. The lower batch had started all 40 jobs when the higher had started 37. A build that logged its reasons played three more
seeds, which held. In each of the 11 starts that it logged out of turn, the higher batch had passed the worker over as too slow or too risky. On ten like workers with no faults, no job went out of turn in eight tries.

The second fix: an independent tester only read it, on b29336c, and found nothing. It withholds no run that is owed, and ends when the higher batch stands still.

Another, on 657648a4, played `steering` once with the first seed, and the rule held. On three quick and two slow workers, a long batch then ran beside two of higher priorities,
of which one was paused for a while and one claimed runs of an hour. It went on during the pause, and all three ended. With two quick workers killed, the higher ones ended, and the low one
was still advancing, at 188 of 260 jobs, when the watch ended. No worker stayed idle.
By reading, a batch's end is judged by the slots of the whole fleet and by one of its jobs. So slow workers may be idle for longer if most of its jobs fit only a few machines. That was not run.
