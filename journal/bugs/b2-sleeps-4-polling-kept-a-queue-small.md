# A rank that polled for a file kept a queue from growing, until `timeout 1h` fired

Ids: b2-sleeps-4
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

One rank tested an `MPI_Isend` of 8 MB and then wrote a file, for which the other polled. The job was accepted on day 9 of 30. On 88c8937c it did not end.

## Cause

There were two ways to a jump. Only the one for a job in which nothing moves looked at full queues first, and a poll counted as a move.

## Fix

Both now call `relieveSenders` first. A loop that counts its polls gets the same help after five looks.

## Test

`TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome`, cases `full queue` and `full queue, counted`.

## Cost

A queue may also grow, within the job's memory, while its receiver only looks at thousands of files.

## What else was tried or weighed

To double the queue at every poll would let it fill the memory beside a receiver that calls `stat` once for each message. Not built.

## Attempt to break it

An independent tester: The original script passes. But a rank that looks for a file in each time step now makes a blocking sender's queue take half of the job's memory. Two programs that were right on 88c8937c fail for that (b2-polls-1, b2-polls-2).
