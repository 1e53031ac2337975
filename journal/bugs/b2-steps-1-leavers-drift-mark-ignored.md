# Drift marks were not read for leavers, or for the end of a recall

Ids: b2-steps-1
State: fixed
Found by: an independent reading of the core protocol and of recalls, on 88c8937c

## How it showed

In the ledger's tests. Two marked machines agreed with no replay, if one of them left its run to an unmarked heir. And a machine that was marked for good ended the recall of another's drift.

## Cause

Only the holder of a root was asked for its mark, and only at acceptance.

## Fix

A root is marked if any machine behind it is ([one rule](../who-took-the-steps.md)). A marked root does not confirm a result that has a voucher which is marked for good. The test for one machine under two names now reads the leavers' keys too.

## Test

`TestALeaversDriftMarkCountsForItsHeir` and `TestAMarkedMachineDoesNotEndTheRecallOfADrift` in `internal/protocol/ledger` fail without the fix.

## Cost

A few more replays and runs in a fleet that drifts.

## Attempt to break it

None yet.
