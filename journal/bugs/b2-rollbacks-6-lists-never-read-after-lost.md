# `--lost` during an outage of the bucket revived a revoked operator for good

Ids: b2-rollbacks-6
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

Two machines that had listed a revocation were lost, and the bucket was down during the start with `--lost 1,2`. After it came back, and after a restart, the revoked operator registered an owner.

## Cause

The start tried the bucket's lists once, and only logged a warning.

## Fix

The empty file `lists-owed` in the data directory records that the lists are unread. The node tries until it has applied them, also after a restart, and confirms no write until then.

That left the token reading, and its writes taking effect, while the bucket was down. So after `--lost` for a majority, users now wait for the lists, which `lists-awaited` records. A restore does not wait, since it has ended every token unless it had enough lists.

Naming every node gives the bucket up too, and then [every token ends](b2-known-34-restore-revives-a-revoked-token.md) if most machines are new. At first, workers that had enrolled did not wait, so a revoked owner's could get jobs until the bucket was back. A node now refuses them too.

## Test

`TestALostMajorityWaitsForTheRevocationsInTheBucket` in `cmd/twinstep` failed first. `TestListsThatALostMajorityCouldNotReadAreOwedThroughRestarts` in `internal/coordinator/rollback` calls new functions, so it was not run on the old code.
`TestGivingUpTheBucketTooEndsEveryToken` was expected to fail, and now passes. So was `TestAfterALostMajorityWorkersWaitForTheRevocationsInTheBucket`, under another name. It now also has a sound worker connect once the bucket is back.

## Cost

After the loss of a majority, reads and workers wait for the bucket too, or for one more start.

## What else was tried or weighed

Serving only operators meanwhile would not help, since the revoked token may be an operator's. Ending every token cannot be undone when the bucket returns a minute later.
