# An owner whose machines all lived under a minute never got a run again

Ids: b5-schedule-1
State: fixed
Found by: a review of [the rule against crash loops](../crash-loops.md)

## How it showed

An owner's machines lived for 40 s, and the first few died in runs of 80 s. A later batch had runs of 4 s, and the owner got none of them.

## Cause

Each new machine had to outlive a wait that was longer than its life. Only a run could end the loop, and each new machine kept it from being forgotten.

## Fix

In ca787b3b, one new machine is tried now and then, and sooner if the lives are longer than the runs.

## Test

`TestAnOwnerWhoseMachinesAllLiveUnderAMinuteGetsShortRuns`, which failed before.
