# A staged drift verdict marked honest workers as drifters

Ids: leads-1

State: fixed

Found by: an independent tester of the core, by reading

## How it showed

In a test, a cheat committed the true root, and held a dispute with an accomplice on a state that they had made up. It got a `drift` verdict. A trusted worker with the same root was marked as a drifter for good, and the job no longer ended.

## Cause

A drift verdict marked every holder of the root. But a verdict speaks only against its own attempt.

## Fix

The verdict marks its own worker. Another holder is marked only once the referee has refuted its root too, whichever comes first, or by a verdict of its own.

## Test

`TestADriftVerdictThatIsStagedOnTheTrueRootMarksNobodyElse` in `internal/protocol/ledger` fails without the fix. `TestAWorkerThatSharesADriftersRootIsMarkedThoughItNeverAnswers` guards the other side.

## Cost

A worker that shares a drift is marked a little later, and not by a job that is cancelled before its root is judged.

## Attempt to break it

An independent tester, on e194e56, read it, and found no order of verdict and refutation that leaves a sharer unmarked. Shared drifts in [random entries](../runs/tester-break-ledger3.md) showed nothing. No verdict was staged on real processes.
