# Two honest machines that drift alike can have a wrong output accepted

Ids: b2-known-6
State: open
Found by: the list of known bugs, on 88c8937c

## How it showed

Two workers add in the same other order, only in steps of a step function that nobody re-runs. Their output is accepted.

## Cause

The ledger then has exactly what two true runs give it.

## Fix

None. No new attempt was built in this round.

## Test

`TestKnownBugTwoWorkersThatDriftAlikeForTheFirstTimeAreBelieved` in `internal/protocol/ledger` is expected to fail.

## Cost

None.

## What else was tried or weighed

[A replay of every job](known-19-drifting-alike.md) was built earlier, and made the night five times as long.
A worker could check each step's sums against the fixed order. But that order is what the program itself computes, so a machine that gets it wrong in the run may get it wrong in the check too. This is from reasoning, and was not tried.
