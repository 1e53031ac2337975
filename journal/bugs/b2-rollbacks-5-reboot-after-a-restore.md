# A reboot after a restore locked the operator out

Ids: b2-rollbacks-5
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

With no bucket, an operator restored from a new account, looked at the result, and rebooted before the first write. No command opened the node.

The tester also saw that the ordinary 5 s wait of a start advised `--lost 1,2,3`.

## Cause

Since the fix of [known-1](b2-known-1-old-images-serve.md), an operator needed a milestone to speak for the ledger. A new or restored ledger gives none before its first write. One message served for both the short wait and the endless one.

## Fix

While the ledger has had no milestone to give, an operator without one counts. An operator whose milestone shows a loss never does.

A node names `--lost` only after the wait that ends by itself.

## Test

`TestAnOperatorOpensARestoredClusterThatBootsBeforeItsFirstWrite` and `TestAWaitThatEndsByItselfDoesNotAdviseGivingUpData` in `cmd/twinstep` fail without the fix. The tester's script passes.

## Cost

With no bucket, images from before that first write open for an operator who has no milestone. They have the same bytes as the rebooted machines. That is part of the open gap of known-1: the first to call knows no more than the images.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
