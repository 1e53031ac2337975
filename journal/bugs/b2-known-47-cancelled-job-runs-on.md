# A cancelled job still runs to its end

Ids: b2-known-47
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

A trusted worker goes on with a cancelled job to its end, or to its limit of steps, if the signed steps of a lost run differ from another run's.

## Cause

Only a whole root can be a witness against them. This is what [an earlier fix](cancel-1-replay-runs-on.md) left.

## Fix

None.

## Test

`TestKnownBugACancelledJobRunsOnPastAFalsePrefix`, in `internal/protocol/ledger`, is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to stop at the end of the longest prefix, and to let the referee run the first section that differs.
