# The test of `exec` and a pause failed now and then

Ids: b2-flaky-1
State: fixed
Found by: CI, on efed00ad

## How it showed

`twinstep pause` exited 1 in `TestExecRespectsACancelAndAPause`: the batch had "no job left to start".

## Cause

The test was wrong. It took for granted that 30 jobs of hours would keep some of 90 jobs from starting on four slots. But after a few runs of milliseconds, each slot may have 64 jobs in its queue.
So the pause raced the grants. The refusal is what the manual promises.

## Fix

That half is now `TestExecRespectsAPause`. Until the pause the fleet is one slot, and 90 jobs take hours. `exec` is stopped until the batch is paused and has a failed job too. The checks are as they were.

## Test

It passed six times of six at a load of over 100 on 32 cores.

## Cost

One more cluster in the tests.

## What else was tried or weighed

- One worker alone: no job fails, since a failure needs a second party too.
- One trusted worker: those take no first runs.
- Over 256 slow jobs: a batch of 100 or more starts with a random sample, whose slow jobs would take every slot.

## Attempt to break it

An independent tester read the change, and found the old test wrong and the checks the same.
