# A busy machine kept its party's only turn to stage

Ids: b2-rooms-2
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

An urgent job with an input of 2 MB was not started beside idle machines.

## Cause

A party got as many turns as jobs were left, whether or not their holders ever took one.

## Fix

If a job has had no run under way for a minute, and a party's like workers have fetched nothing for as long, their turns double. The rule does not ask why they take no job.

## Test

`TestABusyMachineDoesNotKeepItsPartysOnlyTurnToStage` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

Each doubling takes a minute, so an idle machine behind 100 busy ones waits about seven. A batch that waits for another reason is in the end staged on every worker that fits it. `TestAJobThatRunsIsStagedOnNoMoreWorkers` shows that one which runs is not.

## What else was tried or weighed

Counting only holders with a free slot would leave those that lack disk or time. It was not built.
