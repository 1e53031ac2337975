# Workers with 45 s left took runs that the lab had said take an hour

Ids: b2-stress-8
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

An executable with a short trial, `submit --run-time 1h`, and workers with `--time-limit 45s` beside others with no limit. The runs were cut off. A `run_time` on each line let one through for each party.

## Cause

`hasTimeFor` went by the referee's timing, which for an executable is that of its trial. Only the exception for doubtful estimates looked at the lab's word, and only at the batch's.

## Fix

A time limit must allow for the longer of the estimate and the lab's word, for the batch or the job (`schedule/timelimit.go`). If that would stop the batch, and measurements say that the run fits, each party tries one. The measurements are the referee's of a step function, or the finished runs of most of the fleet.

## Test

`TestNoWorkerTakesARunThatTheLabHasSaidWillOutlastIt` in `internal/protocol/schedule` failed first. `TestALabsTimeThatIsFarTooLongStopsNoBatchThatTheRefereeCanTime` guards the exception. The find's script passes.

## Cost

An executable's batch whose `--run-time` is longer than every worker's limit now waits, though its runs may be short. `status` names the time limit.

## What else was tried or weighed

Letting each party try one run of an executable too was weighed. Workers with a limit can be admitted before those with none, so that would cut off runs in the very case that was found.
