# The clock jumped past a signal that was pending for a spinning thread

Ids: b2-sleeps-6
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

`alarm(1); while (!has_rung);` under `timeout 1h` gave the status 124, and 0 at home. 88c8937c has it too.

## Cause

Signals were delivered at system calls and at the ends of long steps, but not at the checks that a spin makes. The spin repeated itself, so the clock jumped on to the next timer.

## Fix

A check delivers the signals of the thread that it has stopped. While one waits, checks are 1,031 switches apart, a prime, so that they come to every thread. A job with such a signal does not count as repeating itself.

## Test

`TestTheClockJumpsOnlyOverALoopThatRepeatsItself`, cases `alarm` and `alarm among threads`.

## Cost

None is known.

## What else was tried or weighed

Only to forbid the jump would have left the program spinning. A check at the very next switch would have moved the clock by 1,024 switches for one. Neither was built.

## Attempt to break it

An independent tester: The original script passes. A timer's signal reached a rank's main thread, as at home, in six kinds of waiting beside an OpenMP thread, and in a sleep beside a spinning thread.
