# A copy of a whole batch escaped an alarm from before its submission

Ids: b2-reading-1
State: fixed
Found by: an independent reading of the code, on 88c8937c

## How it showed

Only in the ledger: a job whose `copied` named `mon/` was taken with no alarm, though a job of `mon` had one.

## Cause

The API did not ask, the ledger asked about a job that never exists, and a retry went by the time of the submission. What matters is what the submitter knew.

## Fix

All three ask `ledger.MayBuildOn`. It refuses `BATCH/` if the batch has more alarms than the item's new `alarms_left_out`.
To refuse every batch with an alarm would have turned away a large `exec` that holds only its sound members. That counts the alarms first, and then checks each of its inputs.

## Test

`TestACopyOfAWholeBatchMustHaveLeftOutItsEarlierAlarms` in `internal/protocol/ledger`. Its first half fails on 88c8937c. No test takes a large `exec` through such a batch.

## Cost

The ledger's rules change, and `Mount` has a new field. A job that an earlier release stored with such an item cannot be retried once that batch has any alarm, and must be submitted anew.

## Attempt to break it

An independent tester: Read the change, but did not reach it on a real cluster.
