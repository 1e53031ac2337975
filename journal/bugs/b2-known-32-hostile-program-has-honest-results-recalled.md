# A hostile step function has honest workers' results recalled

Ids: b2-known-32
State: open; it costs runs, and gives no verdict and no wrong result
Found by: the list of known bugs, on 88c8937c

## How it showed

A program that misbehaves only in some runs gets honest roots refuted. All results of those workers are then recalled.

## Cause

The ledger has the same on such a worker as on a liar that keeps silent.

## Fix

None. No new attempt was built in this round.

## Test

`TestKnownBugAHostileStepFunctionHasAnHonestWorkersWholePastRecalled` in `internal/protocol/ledger` is expected to fail.

## Cost

None.

## What else was tried or weighed

To spare every worker of a native step function [would bring two wrong answers back](break-ledger2-1-bad-program-recalls-the-past.md).
