# `retry tue` exited 0, and gave Monday's output

Ids: b2-clients-3
State: fixed
Found by: an independent test of the commands and clients, on 88c8937c

## How it showed

Two nights had the same lines, and seeded themselves. Each was retried with `--batch redo`. The second retry ran nothing, and passed for done.

## Cause

A call was taken for a repeat if the digests agreed. The digest has no seed and no clock, since a new batch takes those from its name and its time. A retry takes them from its original.

## Fix

If any job is an executable's, a call repeats a batch only if both are retries of the same batch, or neither is a retry. That also refuses a plain `submit` under a retry's name.

## Test

`legs_after_small.txtar` in `cmd/twinstep` checks both refusals. It fails without the fix. The script that showed the bug passes.

## Cost

None.

## What else was tried or weighed

The first version refused for step functions too. `resubmit.txtar` failed, and rightly: those have no seed, so the batch that exists has the right outputs.

## Attempt to break it

An independent tester: The original script passes. Repeating a retry finds its batch, and retrying another batch of the chain under that name is refused.
