# A machine that was leaving could still be given its own run again

Ids: b2-flaky-7
State: fixed
Found by: a run of CI, on 815a9b1c

## How it showed

In `TestALostMachinesHeirGoesOnFromTheSharedFolderAndEmptiesIt`, the machine that had SIGTERM took over its own run, and gave it back 10 ms later. The result was right.

## Cause

The leader waits a second for the heartbeat that says that a machine is leaving. It counted that second from the log's date of the loss, which is that of the last tick. In a quiet cluster that is seconds old.

## Fix

The second begins when the leader learns of the loss.

## Test

`TestAMachineIsNotItsOwnHeirAtOnceHoweverOldTheLastTick` in `internal/protocol/schedule` fails without the fix.

## Cost

A machine that stays takes its own run over up to a second later.
