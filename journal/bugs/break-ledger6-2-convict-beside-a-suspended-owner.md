# A dropped lie of one convict and one suspended owner was not held

Ids: break-ledger6-2
State: fixed
Found by: an independent tester of the ledger's fixes, on 649606fe, in a test of the ledger. It needs a day of the cluster's clock, so it was not shown on real processes

## How it showed

Two colluders got a night wrong, and its inputs went with a drop. One was then convicted. The other's owner was suspended, for a wrong result that it shared with a third. Nothing held the next night, though both had been found out.

## Cause

A twin of [operator3-11](operator3-11-day-old-drop.md). Its rules asked that all vouchers be convicted, or that all their owners be suspended.

## Fix

Each voucher may now be either. To reinstate one, and its owner if that is suspended, ends the hold. The runbook now says so: it had advised only a third party or an audit, and neither can help.

## Test

`TestWhatWasBuiltOnADroppedResultOfAConvictAndASuspendedOwnerIsHeld` in `internal/protocol/ledger` has both orders, and fails without the fix.

## Cost

While an owner is suspended for a wrong result, one flipped bit on a machine that shared a dropped job with it holds up what was built on that job.

## Attempt to break it

An independent tester read the change on 6b6bf19e, and tried it only in tests of the ledger. Its test passed, and no node stopped in 1,000 seeds of `TestNoOrderOfEntriesStopsANodeThatDropsInputs`. It found nothing new.
What [operator3-11](operator3-11-day-old-drop.md#attempt-to-break-it) leaves open now has tests.
