# The test of a faulty finisher no longer reached its finish

Ids: b3-gate-5
State: fixed
Found by: a run of CI, on fb793558

## How it showed

`TestALostRunIsReplayedIfItsFinisherFlipsABit` failed, with and without the race detector. The job's output was right, and the faulty trusted worker was convicted at its step.

## Cause

The test waits for a trusted worker to finish a lost run. Since b802afb0 an idle one replays that job at once, as it is meant to.

## Fix

The test's fleet is mostly rented, where trusted workers still wait for the finish. Its assertions are the same.

## Test

The test itself: 8 of 8 runs, and 6 of 6 under the detector.

## Cost

None.

## What else was tried or weighed

To drain the trusted worker until the state is opened cannot work: nothing is opened while no trusted worker could use it.
Our first form declared the owner's size before its worker joined, which reset that size.
