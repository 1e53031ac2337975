# `MPI_Iprobe` denied a message that had come 18 seconds before

Ids: b2-sleeps-1
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

A rank probed in each of 100,050 steps, and then 20 more times, a second apart. It never saw a message that was sent after 2 s, and `exec` exited 0. 88c8937c was right.

## Cause

Since the fix of jail-3, our library answers up to 1,020 tests in a row by itself, once thousands have found nothing. It had no way to know that a message had come meanwhile.

## Fix

With the new call `watch`, the library shows the kernel a byte. The standstill that makes a message visible to a rank sets that byte, and the next test then asks the kernel.

## Test

`TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome`, case `late probe`.

## Cost

A state has 8 more bytes for each rank.

## What else was tried or weighed

The tester proposed that a sleep, or a clock that has moved, end the run of answers. A sleep misses a rank that computes between its probes, and to read the clock moves it. Neither was built.

## Attempt to break it

An independent tester: The original script passes. A loop of MPI_Iprobe under a timer counted the same polls whole and in legs, with no dispute.
