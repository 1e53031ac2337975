# A replay that was taken back became a debt in a recall

Ids: b3-sim-1
State: fixed
Found by: the simulator's nights of faults, on bb692509: 2 of 12,200 seeds

## How it showed

The auditor said that promise 2 was broken: a job was accepted, and a worker that had been given it was not heard. Both results were right.

## Cause

A trusted worker had begun a hurried replay, and lost its trust, so the run was taken back. Such a replay owes nothing. Two others then had the job accepted, and the same entry recalled it.
A recall turns each replay that has lost its trust into its owner's run, and did so with this one too. The record then showed an ordinary run that nobody had waited for.
The rule is old. Replays that begin only to save time have become common enough for the seeds to reach it.

## Fix

A replay that was taken back stays what it was.

## Test

`TestAReplayThatWasTakenBackOwesNothingInALaterRecall`, in `internal/protocol/ledger`, failed first.

## Cost

None.

## What else was tried or weighed

The auditor could have excused such a run. But the recall would still have waited for a root from a worker that had no job.
Replays that failed or timed out are still demoted, so that a machine which has lost its trust cannot use up a recall's replays.
