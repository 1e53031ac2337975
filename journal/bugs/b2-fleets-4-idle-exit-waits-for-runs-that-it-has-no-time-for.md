# `--idle-exit` never ends a worker that has too little time left for any run

Ids: b2-fleets-4
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P186, P203 ("a job that it could run").
Trigger: `--time-limit` and `--idle-exit`, as workers.sbatch gives, with runs longer than the time left. The worker idles on, and says only "no job for it just now". So with runs of five hours, an allocation of eight would be held for three hours of nothing.
Cause: `isNeeded` and `whyNoWork` (internal/protocol/messaging/nodeside/notices.go) never look at `SecondsLeft`.
Repeats: 2 of 2. A worker that lacks the disk leaves.

## Fix

Each second the leader lists the idle workers that lack the time for the shortest job of every batch (`Scheduler.OutOfTime`), and tells the nodes in its answer to their heartbeats. Such a worker is no longer told that it is needed, and `worker status` gives the reason. A worker stays while an estimate is still to be made or corrected.

## Test

`TestAnIdleWorkerLeavesOnceItHasTheTimeForNoRunThatIsLeft` in `internal/protocol/schedule` failed first. The find's script passes.

## Cost

One more field between nodes, and a pass over the open jobs each second while a worker with a time limit is idle. Of the jobs that have not started, only the next and the last are looked at. A batch of short jobs that the worker cannot run for another reason still keeps it, beside one of long jobs.

## What else was tried or weighed

A node could have gone by the lab's `--run-time` alone, but most batches have none.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
