# With two parties, a recall stayed blocked beside an idle trusted worker

Ids: b2-known-42
State: fixed. A dropped result whose inputs are gone still needs `workers vouch`, since nothing can run it
Found by: an independent test of the known issues, on 88c8937c

## How it showed

One of a cluster's two machines flipped a bit. Its earlier batch stayed blocked until somebody ran `audit`, though the node's own slot was idle.

## Cause

Trusted workers were kept from such recalls, because one bad machine can cause hundreds.

## Fix

The recall asks for a replay that waits behind all others. If no trusted worker can run it for 20 s, the leader has it blocked, as before. It opens again once one can.

## Test

`TestAnIdleTrustedWorkerTakesThePlaceOfAMissingThirdParty` in `internal/protocol/ledger`, and `TestARecallWithNoThirdPartyIsBlockedOnlyWhileNoTrustedWorkerIsThere` in `internal/protocol/schedule`.
The script that first showed the bug passes.
The kit's `recalls_shown` needs recalls that last, so it now drains the nodes' slots. What it requires is unchanged.

## Cost

Idle time of trusted workers. `wait` now waits for those replays, where it exited 3 at once. With a long history and one slot, that can take long.

## What else was tried or weighed

To keep the recall open whenever a trusted worker is enrolled would let `wait` hang if that one is offline or too small.

## Attempt to break it

An independent tester: The script passes, also with a kill of the node. With the one trusted worker killed or stopped, the recall was blocked and wait exited 3; it was whole 35 s after a trusted worker was back.
