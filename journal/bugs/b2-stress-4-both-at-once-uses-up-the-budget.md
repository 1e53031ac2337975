# A `--both-at-once` batch that only one party could run stopped all others

Ids: b2-stress-4
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

A small batch waited beside idle workers, and `status` gave no reason.

## Cause

Two places said whether a job had long waited for a party, and one forgot the jobs that need no draw. So their roots counted against the owner in every batch.

## Fix

`stranded` is the one place, and covers both. `status` has a reason for each way in which a free worker leaves a job.

## Test

`TestABatchWithBothAtOnceThatFitsOnePartyHoldsUpNoOther` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

None found.

## What else was tried or weighed

The referee still does not stand in for such a batch, which has no draw. It waits for a second party, and `status` says so.

## Attempt to break it

An independent tester: Its script passes. Batches with both runs at once ended beside liars, also in legs; two new ways in which they never start come from the fix of K44.
