# `report` said yes again once a suspension in one lab was lifted

Ids: break-ledger3-2, a twin of operator2-7

State: fixed

Found by: an independent tester of the last fixes to the ledger, on e194e56

## How it showed

Two owners colluded on Monday, ran 4,200 jobs honestly, and colluded on other machines in a lab's native step function. An audit had one of them suspended in that lab. After `workers reinstate --owner` for both,
`report` said `yes` for Monday's wrong output, in two runs of two. With a batch of no lab, it said `check-first`.

## Cause

The second fix of [operator2-7](operator2-7-report-after-a-suspension.md) noted only a suspension in the whole cluster.

## Fix

It notes one in a lab too.

## Test

`TestAReportStillDoubtsWhatAnOwnerDidBeforeItsSuspensionInOneLabWasLifted` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

If a lab's program has framed an owner, its earlier results in every lab are `check-first` until they are audited, where a reinstatement used to do. That goes for what its machines run during the suspension too.

## Attempt to break it

An independent tester, on b7856093, ran the first tester's script again, and `report` said `check-first`. It read the change: only `report` reads that mark, so no job waits for it. It staged no new case.
