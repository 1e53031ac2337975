# The check before a verdict began from a state that had moved on

Ids: lead-up-1

State: fixed

Found by: the project's long tests, on 18a68b9

## How it showed

In the matrix of cheats, a liar in an executable could not answer for its step, so it was taken for silent and got no verdict. No release had this.

## Cause

The fix of [break-blame-2](break-blame-2-draw-that-changes-no-fingerprint.md) kept the stretch's first state without a copy. A saved state is valid only until the instance steps. The jail returns fresh bytes, but the tests' program does not.

## Fix

It is copied.

## Test

`TestAnHonestWorkerBeatsEveryLieAboutAnExecutablesRun` and `TestThePromisesHoldBetweenAnyTwoCheatsOfAnExecutable` failed without the fix.

## Cost

None.

## Attempt to break it

An independent tester, on 6b6bf19e, saw both tests pass, and the first fail with the line taken out. It read the other uses of a saved state in `replay.go`: each is copied, or used before the next step. It found nothing.
