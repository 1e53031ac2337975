# The report believed a refuted voucher once its recall's confirmer was gone

Ids: b2-steps-3
State: fixed
Found by: an independent reading of the core protocol and of recalls, on 88c8937c

## How it showed

In the ledger's tests. A result was recalled because a voucher was refuted with no verdict, and a third party confirmed it. `report` had no doubt of it after that party's machine was quarantined, or its owner was moved into a voucher's party.

## Cause

The report doubted only workers that had been barred, and did not compare the confirmer's party with the vouchers'.

## Fix

It doubts every attempt from before a finding, and takes a confirmation only from a party that is still a third one. It calls such a worker `unconfirmed`, which blames nobody: an honest heir can be one.

## Test

`TestAReportDoubtsARecalledResultOnceItsOnlyRecheckerCountsForNothing` in `internal/protocol/ledger` fails without the fix.

## Cost

None.

## Attempt to break it

None yet.
