# After lost runs, a batch in legs was never started

Ids: b2-rooms-5
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

Both parties had lost their first runs. A batch with `--leg --both-at-once` got no run on new machines.

## Cause

The ranking prefers parties that are not failing. The fix of K44 read "none is preferred" as "nobody can check", and started nothing.

## Fix

The ranking says separately whether any party could make a root that can be checked.

## Test

`TestABatchInLegsStartsThoughEveryPartyHasLostItsRuns` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

None is known.

## What else was tried or weighed

The test at first passed without the fix. It fails only if the new machines are online before the batch is submitted.
