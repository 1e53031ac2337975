# An alarm named an honest machine for its finisher's step

Ids: b2-recalls-7
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

An audit found a wrong output that a faulty trusted worker had finished. `alarms` and `report` named the honest machine that had left, and never the finisher.

## Cause

Both named whoever held the root. The new test showed the same for a sound heir, which was also marked as drifting in its leaver's place.

## Fix

Both name `game.Culprit`, and the penalty for a wrong result goes there too ([one rule](../who-took-the-steps.md)).

## Test

`TestOnlyTheMachinesThatTookTheWrongStepOfAResultAreNamed` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

A wrong finisher's owner is now doubted or suspended, as that of a wrong replay is.

## Attempt to break it

An independent tester: Its script passes. If the drift verdict comes after the refutation, a sound heir is still marked in its leaver's place (b2-takers-3).
