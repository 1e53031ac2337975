# `report` said yes for a wrong output of two owners that had been found out

Ids: break-ledger2-2

State: fixed

Found by: an independent tester of the fixes to the ledger, on 010b547

## How it showed

Two owners colluded on Monday, ran 4,200 jobs honestly, and colluded on Wednesday on other machines. An audit of Wednesday raised an alarm. `report` said `yes` for Monday's wrong output.
ace4183 said `check-first`. With the same machines on both days, Monday got an alarm.

## Cause

Since the second fix of [known-20](known-20-drifters-suspended.md), such owners are not suspended, and it was the suspension that `report` went by. The recall of an owner's other machines reaches only a day, and 4,096 results.

## Fix

The ledger notes when it spared an owner. `report` calls its machines `doubted`, and does not believe their word on earlier results, until `workers reinstate --owner`. Later nights are not affected.

To recall all the results of all its machines was rejected on paper: one honest drift could then have a large owner's whole past run again.

## Test

`TestAReportDoubtsWhatTheOtherMachinesOfAnExposedOwnerVouchedFor` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

The earlier nights of honest drifters, and those that were built on them, are `check-first` until an audit or the operator decides. That holds in every lab, even if a hostile program has framed the owner. An owner's record has a new field.

## Attempt to break it

An independent tester, on e194e56, read the change and reran the script, which passes. It found no way to a `yes` but the one that is stated. That one is wide: the runbook also advises `workers reinstate --owner`
to end a party's doubt, and on real processes a wrong output then had its `yes` back.
