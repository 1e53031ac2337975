# A right output gets an alarm on one party's word

Ids: b2-known-30
State: a limit: [the argument](../histories-that-look-alike.md#an-alarm-on-one-partys-word)
Found by: a review of the problems that were known at 88c8937c

## How it showed

Two colluders flipped a bit that did not reach the output. A third cheat made the recall's run while no trusted worker could work. The right output got an alarm, which is for good.

## Cause

If no trusted replay can be had, the recall's run decides alone. This is what [an earlier fix](known-34-false-alarm.md) left.

## Fix

None.

## Test

`TestKnownBugWithNoTrustedWorkerAnAlarmCanBeFalse`, in `internal/protocol/ledger`, is expected to fail. So is `check/bugs/open/known/30-alarm-on-one-partys-word.sh`.

## Cost

None.

## What else was tried or weighed

The review proposed to leave such a result blocked and withheld, and to let `retry` take it. A true alarm would then never come in a fleet with no trusted worker.
