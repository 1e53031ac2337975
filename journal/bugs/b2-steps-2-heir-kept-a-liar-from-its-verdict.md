# An heir in the job kept a liar from its verdict

Ids: b2-steps-2
State: fixed
Found by: an independent reading of the core protocol and of recalls, on 88c8937c

## How it showed

In the ledger's tests, in two ways. A liar that answered got no opponent, if the only true trace left was an heir's that had inherited the step. And a silent liar was not named, if an heir had committed the same root before it.

## Cause

An heir counted as an opponent for any step. And claims were stored only with the first commitment to a root, though an heir's leave out what it has inherited.

## Fix

An opponent must be able to dispute the step (`Game.MayDispute`). Claims that begin earlier replace those that are stored.

## Test

`TestAnHeirIsNoOpponentForALiarThatIsWrongInInheritedSteps` and `TestASilentLiarIsNamedThoughAnHeirHadItsRootFirst` in `internal/protocol/ledger` fail without the fix.

## Cost

The check of an heir's root logs its outline and claims once more.

## Attempt to break it

None yet.
