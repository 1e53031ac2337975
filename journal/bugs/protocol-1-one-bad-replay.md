# One bad trusted replay refuted a true result

Ids: protocol-1

State: fixed

Found by: the review of 7d183a9, the protocol

## How it showed

An audit ran on a trusted worker that flipped a bit. The true result got an alarm for good, and both of its honest owners were suspended.

## Cause

A recall refuted the accepted root on the replay's word alone.

## Fix

A replay that differs from the accepted root is the witness against it, as any other run is. So the referee re-runs one section before anything is refuted. At first a replay was still taken at its word if the root's outline had gone with a dropped batch, or if two replays with that root had both failed as witnesses. [core2-6](core2-6-silent-replays.md) ended both.

## Test

`TestOneBadReplayRefutesNoTrueResult` in `internal/protocol/ledger` fails without the fix. The reproduction passes.

## Cost

An alarm after a replay takes one more question, and the referee re-runs one section.

## Attempt to break it

An independent tester, on 7214b2c, reran the reproduction, which passes, and read the change. Only read: a machine with a lasting fault that twice replays a job and twice falls silent is still taken at its word, since the two replays may be by one worker. That became [core2-6](core2-6-silent-replays.md), whose fix took the rule away.
