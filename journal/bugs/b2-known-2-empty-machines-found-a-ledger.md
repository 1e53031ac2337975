# Empty machines found a second ledger on the first day

Ids: b2-known-2
State: fixed with a bucket; open without one
Found by: an independent test of the known limits, on 88c8937c

## How it showed

Within a day of `init`, every node started on an empty machine. They confirmed the writes of an operator who had no milestone.

## Cause

Only a date in the configuration tells the first start from the loss of every machine.

## Fix

With a bucket, empty disks now serve nobody until they have read it, and it has every confirmed write. With none, nothing was built. [The options](../no-timer-says-current.md) all add a step to some first starts.

## Test

`TestKnownBugEmptyMachinesFoundASecondLedgerOnTheFirstDayIfThereIsNoBucket` in `cmd/twinstep` shows it. `TestEmptyMachinesServeNobodyUntilTheyHaveReadTheBucket` fails without the fix.

## Cost

A first start needs its bucket.

## Attempt to break it

An independent tester: We read the fix and the journal's argument, but did not stage a second founding. Empty machines count as witnesses, which gave b2-rollbacks-1.
