# Workers with 45 s left took runs that the lab had said take an hour

Ids: b2-stress-8
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

An executable with a short trial, `submit --run-time 1h`, and workers with `--time-limit 45s` beside others with no limit. The runs were cut off. A `run_time` on each line let one through for each party.

## Cause

`hasTimeFor` went by the referee's timing, which for an executable is that of its trial. Only the exception for doubtful estimates looked at the lab's word, and only at the batch's.

## Fix

A worker leaves a run that the lab has said will outlast it to workers that have the time (`leavesToOthers` in `schedule/timelimit.go`). If there are too few, each party makes one such run at a time until one has finished. Finished runs overrule the lab's word.

## Test

`TestNoWorkerTakesARunThatTheLabHasSaidWillOutlastItWhileOthersHaveTheTime` and `TestEachPartyTriesOnlyOneRunThatTheLabHasSaidWillOutlastAllWorkers` in `internal/protocol/schedule` fail on 88c8937c for a batch's time. The find's script passes.

## Cost

If the lab is right and no worker has the time, each party wastes one slot on runs that are cut off. If it is generous, each party's first run is made alone.

## What else was tried or weighed

The first fix believed an executable's `--run-time` outright. That [stopped batches and audits](b2-turns-run-time-generous-run-time-stops-a-batch.md) that had run before.

## Attempt to break it

An independent tester: Gave workers of 30 minutes runs declared at two hours: in legs by time and by steps, per job, mixed, and as step functions. All ran, but for the documented case of an executable without legs. An audit ended too, on the node and not on the trusted worker.
