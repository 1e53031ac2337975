# A sender that lacked memory made a napping receiver give up

Ids: b2-sleeps-5
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

One rank napped for up to a minute for a file, which the other wrote after `MPI_Isend` and `MPI_Test`. The job found none of 3 files, and `exec` exited 0. 88c8937c has it too.

## Cause

Every call that waits or tests first put all of the rank's sends into their queues. With no memory for that, even `MPI_Test` waited for the receiver, and time passed meanwhile.

## Fix

The library marks a send as offered unless it has over 8 KiB and the program waits for it. Before time passes in a job that lacks that memory, an exchange returns with such sends unfinished. They stay in the list of held sends, which each standstill takes further. A job with memory enough is as before.

## Test

`TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome`, the three cases `starved`.

## Cost

In such a job, a loop that counts its tests of that send waits out the receiver's sleep call by call. A program that was added with an earlier release needs to be added again.

## What else was tried or weighed

To fail the job at the first poll in vain would refuse a receiver that polls for a third rank, which gives right answers today. Not built.

## Attempt to break it

An independent tester: The original script passes. A job that still computes can now count as starved, and its own timer then fails it (b2-polls-2).
