# One failing member turned `--leg` off for its whole batch

Ids: b2-record-10
State: fixed
Found by: an independent check of a record of calls under load and faults, on 88c8937c

## How it showed

The first job failed in its first step. The sound members then ran in one leg each, and nothing said so.

## Cause

Only the first job was timed. A failure gave a step of no length, which counted as a nanosecond.

## Fix

The node tries up to 16 jobs, from all over the batch, until one gives a length. If none does and there are more, it refuses the batch, and says to give the leg in steps.

## Test

The end of `legs_after_small.txtar` in `cmd/twinstep`. It fails without the fix. The script that showed the bug passes.

## Cost

Up to 15 more timings, of jobs that fail at once.

## What else was tried or weighed

To time every job would let one broken program keep a node for 40,000 starts.

## Attempt to break it

An independent tester: The original script passes, and batches of 20 very short jobs with timed legs are accepted. A batch in which every second job fails at once is now refused (b2-inputs-7).
