# A pause in the timing of a very short run put its deadline far off

Ids: b4-draws-2
State: fixed
Found by: the gate, on 9b5cb0d3, while the host stole a third of its time

## How it showed

In `endless_flip`, a run that never ends had no second run after eight minutes. The true run takes ten steps and a few milliseconds.

## Cause

`referee.Time` times two stretches, and takes the quicker. If the run exits after one, that one counts, even if it was a pause, and it is multiplied by the expected steps. That code is as it was in ca890a20.

## Fix

A run that has ended counts as no longer than it took.

## Test

`TestARunThatHasExitedIsThoughtToTakeNoLongerThanItDid`, in `internal/protocol/referee`, failed first: a run of 3 s with a pause was thought to take five minutes. The gate's own failure was not reproduced.

## Cost

None.

## What else was tried or weighed

The simulator uses this estimate too. Its gates pass with the change.

## Attempt to break it

An independent reading followed all three callers, and found none that reports a run as whole when it was cut short. It noted that the clock which stands during reads could give a time below zero. Such a time is now left out.
