# `job --leg 1 --out` saved a convict's wrong state

Ids: b2-heirs-4
State: fixed
Found by: an independent test of heirs, finishes and legs, on 73c1dd27

## How it showed

A worker of leg 1 was convicted in another job's recall. While its backlog waited, the command saved the leg's state and exited 0.

## Cause

`ReadBacklog` and `InBacklog` counted only jobs that had ended.

## Fix

Both count accepted legs. `ReadBacklog` also counts agreed failures, whose files can be saved.

## Test

`TestABacklogHoldsTheAcceptedLegsOfAJobThatHasNotEnded` in `internal/protocol/ledger` failed first. The original script passes.

## Cost

A batch with only legs or failures now waits for a backlog, as others do.

## What else was tried or weighed

Holding a job for an attempt in its running leg. Nothing has been accepted on that attempt's word.

## Attempt to break it

An independent tester: The original script passes. The leg was still refused after the node was killed and the batch was cancelled.
