# A paused batch made a convict's recalls wait for an hour

Ids: core3-8

State: fixed

Found by: an independent tester of the protocol, on 00d50ebd

## How it showed

A machine was convicted in a recall while some batch was paused. None of its results was recalled, and `wait` on another batch hung with the fleet idle.

## Cause

Such a backlog lets other work go first, for an hour at most. A paused batch counted as work.

## Fix

It no longer does, unless it has recalls of its own. A batch that waits for a worker or for an audit still counts, and the hour bounds that.

## Test

`TestAPausedBatchHoldsUpNoBacklog` in `internal/protocol/ledger` fails without the fix. The tester's script prints `ok`.

## Cost

None.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script, which passes. It tried no new case.
