# `report` said yes after the operator had suspended both owners

Ids: operator2-7

State: fixed

Found by: an independent tester of the operator's commands

## How it showed

Two colluders had six wrong outputs accepted. The operator suspended both owners, and `report` still said `yes`. A quarantine of the two machines gave `check-first`.

## Cause

`report` counted a suspension only if the ledger had made it, for a wrong result.

## Fix

It counts every suspension.

The tester also noted that `check-first` ends when the operator reinstates a machine, and that a revoked token does not cause it. Both stay. To reinstate a machine is to believe it again, and tokens are also revoked for no fault. `audit --worker` checks its results in either case.

## Test

`TestAReportDoubtsTheResultsOfAnOwnerThatTheOperatorHasSuspended` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. Its twin is [break-ledger2-2](break-ledger2-2-report-believes-spared-owners.md).
