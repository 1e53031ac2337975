# A silent heir got no verdict for a step that it had taken itself

Ids: b2-core-3
State: fixed
Found by: an independent test of the core protocol, on 88c8937c

## How it showed

An heir of an executable found no checkpoint, started at step 0, got step 20 wrong and did not answer. It was refuted for a range of steps, and went on working.

## Cause

It owed no claims about any section of the prefix that it was offered, whether its trace began with that prefix or not.

## Fix

It owes claims from the first section in which it differs from that prefix, and the referee names a step from there on.

## Test

`TestASilentHeirIsNamedForAStepThatItHasTakenAgain` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

Such an heir sends more claims, so nodes and workers must be of one version. An heir that repeats its leaver's very mistake still passes for having inherited it. Its results are recalled all the same.

## Attempt to break it

An independent tester: Its script passes. The change to claims was read, and no other input was run.
