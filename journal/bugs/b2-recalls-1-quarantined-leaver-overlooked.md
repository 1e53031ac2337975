# The report and an audit overlooked a quarantined leaver

Ids: b2-recalls-1
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

A faulty checker took the wrong step, and left the run to a sound heir. The operator quarantined it. `report` said `yes`, and `audit --worker` replayed only its other jobs.

## Cause

Both went by `trust.Vouchers`, which had only the holders of the root.

## Fix

That function is gone. Both ask `game.Takers` ([one rule](../who-took-the-steps.md)).

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a leaver is quarantined". The tester's script passes. `TestAnAuditOfAWorkerTakesTheRunsThatItHasLeftToAnHeir` in `internal/coordinator/api` fails without the fix too.

## Cost

A worker's audit is larger, and its count of results in a report includes the runs that it left.

## Attempt to break it

An independent tester: Its script passes. The changes to the report and the audit were read, and nothing was found.
