# A test of our `mpirun` failed now and then

Ids: b2-flaky-mpirun
State: fixed
Found by: the project's own tests, on a busy machine

## How it showed

`TestOurMpirunDoesNotDelayAKill` once got the status 1 in place of 15.

## Cause

The tests' stand-in for the jail's `launch` stored a rank's ID only after `fork` had returned. A signal that came before that was passed on to nobody, so the rank waited for it
until the launcher killed it. The jail itself stores the IDs within the call.

## Fix

The stand-in blocks signals until it has stored the IDs. The test also runs without the launcher's real alarm of one second.

## Test

That test. With the launcher held for 0.3 s after `fork`, by hand, the signal was lost before the fix and arrived after it.

## Cost

None.

## What else was tried or weighed

We first blamed only the alarm. Without it the test hung, which showed the real cause.
