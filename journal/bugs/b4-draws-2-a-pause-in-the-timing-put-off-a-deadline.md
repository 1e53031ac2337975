# A pause in the timing of a very short run put its deadline far off

Ids: b4-draws-2
State: fixed
Found by: the gate, on 9b5cb0d3, while the host stole a third of its time

## How it showed

In `endless_flip`, a run that never ends had no second run after eight minutes. The true run takes ten steps and a few milliseconds.

## Cause

`referee.Time` times two stretches, and takes the quicker. If the run exits after one, that one counts, even if it was a pause, and it is multiplied by the expected steps. That code is as it was in ca890a20.

That was our first guess. It is a true fault, but `endless_flip` stalled again after it was fixed, for over seven minutes on busy cores.
A run of unknown length [earns up to 512 times its trial](../long-or-slow.md), and the timing of a trial of ten short steps is nearly all the program's start. So one second there gave the endless run eight minutes, in which it took 60,000 times the trial's steps.

## Fix

A run that has ended counts as no longer than it took. And a run earns nothing once it has signed for 2,048 times the trial's steps. Only one that is over four times as quick as the timing gets so far before its time is up.

## Test

`TestARunThatHasExitedIsThoughtToTakeNoLongerThanItDid`, in `internal/protocol/referee`, failed first: a run of 3 s with a pause was thought to take five minutes. `TestASlowStartOfTheRefereeDoesNotPutOffTheDeadlineOfAnEndlessRun`, in `internal/protocol/schedule`, has the second cause.

## Cost

An honest job of that many steps, whose trial was nearly all start, may get a needless second run sooner.

## What else was tried or weighed

The simulator uses this estimate too. Its gates pass with the change.

## Attempt to break it

An independent reading followed all three callers, and found none that reports a run as whole when it was cut short. It noted that the clock which stands during reads could give a time below zero. Such a time is now left out.
A second reading, of the limit in steps, found no new move for a cheat, which could always earn nothing by signing nothing.
