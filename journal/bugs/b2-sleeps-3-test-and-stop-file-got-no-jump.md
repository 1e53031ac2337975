# A loop of `MPI_Test` and `access` waited out a sleep call by call

Ids: b2-sleeps-3
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

A rank tested for a message and looked for a file `STOP`, while the sender slept for a second in all. That took 18 s on 88c8937c, mostly to set up, and had not ended after 100 s.

## Cause

The program counted nothing, but our library counted its tests, so memory differed at each look. Each `access` still needed a standstill.

## Fix

The kernel tells the library when the rank has made another system call (see [sleeps-1](b2-sleeps-1-a-probe-denied-an-old-message.md)). If that comes within 64 tests, the count begins again. So the loop repeats itself, and the clock jumps.

## Test

`TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome`, case `stop file`.

## Cost

Such a loop gets no answers from the library. If it also counts its passes, each takes two standstills in place of one.

## What else was tried or weighed

To begin again at every call would slow a loop that makes thousands of tests for each call. To leave the count out of the digest would miss its copies on the stack. Neither was built.

## Attempt to break it

An independent tester: The original script passes. No other input was tried.
