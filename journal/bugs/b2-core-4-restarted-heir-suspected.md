# An heir that was restarted got suspicion for an inherited step

Ids: b2-core-4
State: fixed
Found by: an independent test of the core protocol, on 88c8937c

## How it showed

A machine got one step wrong, and left. Its sound heir was restarted in mid-run, went on from its own checkpoint, and got a suspicion of 2.

## Cause

The ledger looked one attempt back, found the same worker there, and took the step for that worker's.

## Fix

`game.Culprit` follows the heirs back to the attempt that took the refuted steps ([one rule](../who-took-the-steps.md)).

## Test

`TestAnHeirThatIsRestartedDoesNotAnswerForWhatItFirstInherited` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: Its script passes. In a chain of three attempts, in which the leaver took over its own run first, the suspicion went to the leaver and none to the heir.
