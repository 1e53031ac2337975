# A recall that was given up does not open when a trusted worker arrives

Ids: leads6-5

State: open; it gives no wrong answer, and loses no data

Found by: an independent tester of the protocol, by [reading](../runs/tester-break-blame.md)

## How it showed

In a test of the ledger, a recall's worker was lost, and the leader gave up the wait for want of a trusted worker. The operator then trusted one, and the recall stayed blocked.

## Cause

Only a new reason for a recall takes back that it was given up. The ledger does not know which trusted workers are online, so it cannot tell when the replay can be made.

## Fix

None was tried. The batch is not whole meanwhile, so `wait` exits 3. `twinstep audit` opens the recall again, as `TestARecallIsNotConfirmedOverALostRun` shows.

## Test

`TestKnownBugARecallThatWasGivenUpOpensWhenAWorkerIsTrusted` in `internal/protocol/ledger` is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
