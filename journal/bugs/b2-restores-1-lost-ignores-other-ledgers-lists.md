# `--lost` ignored the revocations that another ledger had left in the bucket

Ids: b2-restores-1
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

A cluster was restored, and then revoked an operator's token. It later went on with `--lost` from an image that was older than the restore. The token worked again, with the bucket up. The same happened on a new, empty machine.

## Cause

Two functions read the bucket's lists. That of a restore took every ledger's, and that of `--lost` only its own.

## Fix

Both call `readBucket`, which takes all.

## Test

`TestAStartWithLostEndsTheTokensThatAnotherLedgerRevoked` in `internal/coordinator/rollback` failed first.

## Cost

A start with `--lost` reads the bucket's notes once more. A token that was revoked in a restore which was taken back ends then too.

## Attempt to break it

An independent tester: Its script passes. But --lost now applies the list that 88c8937c stored for a restore that was taken back, and so ends every token (b2-copies-3).
