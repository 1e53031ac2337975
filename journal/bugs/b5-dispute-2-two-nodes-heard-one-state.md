# Two nodes heard one state

Ids: b5-dispute-2
State: fixed
Found by: [the large night at its true sizes](../runs/the-large-night-at-true-sizes.md#disputes)

## How it showed

While one node judged a step of 4 GiB, a second fetched the same state and did the same work.

## Cause

The leader asks the other side too once a hearing has taken the time of 16 steps, since a liar can make it begin again. It took the run's mean step.
That model read its input in 68 short steps, and then took a few of 25 s. So the hearing was allowed about a minute, which is what it takes to join the parts.

## Fix

A hearing is allowed at least the time to handle the job's memory. That is 13 minutes for a limit of 6 GiB, and about 16 steps of the intended length.

## Test

`TestOneNodeHearsALargeStateThoughMostStepsAreShort`, in `internal/protocol/schedule`, failed first.

## Cost

A liar that keeps breaking its stream can hold the hearing of such a model for that long, as it could with even steps.

The change played other disputes in `TestDisputesOnFullMachinesCostHonestRunsNothing`, and a simulated worker then passed its memory limit. The simulator had charged a whole state for each part, though a real worker sends a part from a file.
It no longer does. Somebody who had not made that correction compared it with the worker's code, and found the test as strict.
