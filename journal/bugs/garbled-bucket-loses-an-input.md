# An input was called lost while the bucket gave wrong bytes

Ids: garbled_reads_all
State: fixed
Found by: an independent check of transfers

## How it showed

A bucket flipped bits in its answers for 40 s. After 30 s `wait` exited 3 with "input lost", and later the batch went on.

## Cause

A node could not tell a rotten object from a bucket that garbles everything.

## Fix

Before it reports such a loss, the node stores 1 MiB of random bytes and reads them back. If those are wrong too, it logs that, and tries again in 10 s.
If the probe cannot be stored or read, the loss is reported as before.

A longer wait would only move the limit, and would delay every real loss. Comparing two wrong answers fails if the same bit flips each time.
The probe that we had, of 26 bytes, passes through this fault unharmed.

## Test

`TestNoLossIsJudgedWhileTheBucketGarblesNewObjectsToo` fails without the fix. In one play each of `garbled_reads_all` and `rotten_input_shared`, every rule held.

## What is left

A bucket that garbles so rarely that 1 MiB gets through, but never a far larger input, still has that input called lost until it is given right.
