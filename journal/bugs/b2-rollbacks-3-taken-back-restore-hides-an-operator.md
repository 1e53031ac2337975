# After a restore was taken back, the next one forgot the operator's new token

Ids: b2-rollbacks-3
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

With a bucket, a restore was taken back. The operator later replaced their token, and restored a backup from before that. Neither token worked.

## Cause

By [the new rule](../tokens-after-a-restore.md), operators come only from the list of the highest epoch. The list of the restore that was taken back stayed in the bucket, above that of the live ledger.

## Fix

The bucket's notes name the epochs that were taken back. A restore now takes no operators from a list of such an epoch, wherever it finds that list. Its revocations still count.

We did not build the other option, to give no rank to a restored ledger until it writes. Two restores in a row could then bring back operators that the first had forgotten.

## Test

`TestARestoreThatWasTakenBackDoesNotHideLaterOperators` in `internal/coordinator/rollback` fails without the fix. The tester's script passes.

## Cost

A restore reads the bucket's notes, where it only listed them.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
