# A batch whose input fitted no worker stopped later batches of its program

Ids: b2-stress-2
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

A small batch waited for admission until the large one was cancelled.

## Cause

A large program gets one admission test, and another only for a job with less memory. The first test's files fitted no disk.

## Fix

The stock compares memory and disk by `resources.Size`, as grants do. It also looks at each batch's smallest jobs, and not only at one that it draws.

## Test

`TestAJobWithSmallerInputsGetsATestOfItsOwn` in `internal/coordinator/verifier` fails without the fix. The script that first showed it passes on the real programs.

## Cost

A node sets a few more tests for a program whose jobs differ in size.

## What else was tried or weighed

Always testing on the smallest job would let one bad job spoil every test. The first test, and the one after a failure, are still on a job drawn at random.

## Attempt to break it

An independent tester: Its script passes. The choice of admission tests was read, and no other input was run.
