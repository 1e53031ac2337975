# What was built on a dropped lie of one convict passed for good

Ids: b2-known-10
State: fixed
Found by: an independent test of the known bugs, on 88c8937c

## How it showed

Colluders got a night wrong, the next was built on it, and the first was dropped. A day later one of them was convicted, and `wait` still exited 0. This is what was left of [operator3-11](operator3-11-day-old-drop.md).
Where both were found out, to reinstate either ended the hold, though a repair says nothing of old results.

## Cause

The job cannot be run again, and one lie looks just like one flipped bit. A hold had been built and undone, since only a reinstatement could end it.

## Fix

One machine that is found wrong now holds such a result. The new `twinstep workers vouch` ends that, and a reinstatement does not. A later finding holds the results again.
The command is for a machine, and not for one result: there may be thousands, and all that the operator can judge is why that machine failed.
A backlog that has reached such results waits once 4,096 recalls are pending. It holds its batches meanwhile, so nothing behind it passes, but the alarms there come only after the operator has vouched.

## Test

`TestWhatWasBuiltOnADroppedLieOfOneConvictIsHeldThoughItIsReinstated` and `TestTheHoldsOfTwoConvictsHaveABound` were marked as failing, and pass. `TestTheOperatorsWordFreesAChainThatOneFlippedBitHasHeld` replaces the test that such a chain is never held.
It was not tried on real processes.

## Cost

**One flipped bit now stops a chain whose old nights were dropped,** if that machine worked on them, until the operator vouches for it. Drops also wait for a backlog that is held like this.

## Attempt to break it

An independent tester: On real processes, one conviction held what was built on dropped runs in legs whose input was gone, and `workers vouch` freed it, also for an expired worker and on a ledger from 88c8937c. A conviction from before the upgrade holds nothing (b2-sweeps-2).
