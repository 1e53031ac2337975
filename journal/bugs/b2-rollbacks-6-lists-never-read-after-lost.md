# `--lost` during an outage of the bucket revived a revoked operator for good

Ids: b2-rollbacks-6
State: fixed once the bucket is back; open while it is down
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

Two machines that had listed a revocation were lost, and the bucket was down during the start with `--lost 1,2`. After it came back, and after a restart, the revoked operator registered an owner.

## Cause

The start tried the bucket's lists once, and only logged a warning.

## Fix

The empty file `lists-owed` in the data directory records that the lists are unread. The node tries until it has applied them, also after a restart, and confirms no write until then.

While the bucket is still down, the token reads, and its writes take effect unconfirmed. `--lost` is the documented way to go on without the bucket, so we did not make it wait. The known issues list this.

## Test

The tester's script, which failed before the fix, passes. `TestListsThatALostMajorityCouldNotReadAreOwedThroughRestarts` in `internal/coordinator/rollback` calls new functions, so it was not run on the old code.

## Cost

Writes wait up to a second longer when the bucket returns.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
