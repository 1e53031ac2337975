# The test of a restore that is taken back failed under the race detector

Ids: b2-flaky-4
State: fixed
Found by: a run of CI on an overloaded machine, on 73c1dd27

## How it showed

The restored ledger came back after the old one had written, and confirmed a write.

## Cause

By reading, the test killed the restored node once it led, and before it had left its claim in the bucket. So the old ledger had nothing to take back.
The next start of that disk then reads the same bytes as the first start of a restore, which is meant to replace the old ledger.

## Fix

The test waits for the claim. Its check is as it was.

## Test

`TestARestoreThatWasTakenBackConfirmsNothingOnceTheOldLedgerHas`.

## Cost

None.

## Attempt to break it

An independent tester found the test narrower, since the manual promised the stop with no exception. The manual now says that the restored cluster must have served. Nobody has attacked the argument that the window cannot be closed.
