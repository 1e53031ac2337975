# After a lost majority, a revoked token worked again, though the bucket listed it

Ids: operator3-4
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

A token was revoked while node 3 was down. The other two machines were lost, and the cluster went on with `--lost 1,2`. The token was active, in 3 runs of 3.

## Cause

A start with `--lost` read only the node's own list. Only a restore read the bucket's.

## Fix

Before it serves, such a node also reads the bucket's lists of its history.

## Test

`TestATokenThatOnlyTheBucketListsStaysRevokedAfterALostMajority` fails without the fix. The tester's script prints `it stays revoked`.

## Cost

A start with `--lost` waits up to 20 s for the bucket. It then goes on with a warning, since that flag is the way to start without it.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. They tried nothing else.
