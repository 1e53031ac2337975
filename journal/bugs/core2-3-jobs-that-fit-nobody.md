# Jobs that fit no worker kept the rest of their batch from starting

Ids: core2-3
State: fixed
Found by: an independent tester of the core, at ace4183

## How it showed

A batch had 200 jobs that were too large for its two workers, and 50 small ones. 44 of the small ones never started, while both workers were idle.

## Cause

Jobs start in order, the largest first. One that does not fit is started for others to take. That stopped at 64 such jobs for each slot, so that a
machine that fits nothing cannot have a whole batch brought into memory.

## Fix

A batch that stands still at that limit has 1,024 of its later jobs read each second. If an idle worker could run one, the batch passes over all that lie before it.
The same goes for the limits on a batch's open jobs, which no test reaches.

## Test

`TestJobsThatFitNobodyDoNotHoldUpThoseBehindThem`. Without the fix no small job was accepted. It also checks that a batch with no small job stays out of memory. The tester's script passes.

## Cost

Up to 1,024 reads a second on the leader for each such batch. The jobs that are passed over stay in memory.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. Nothing else was tried.
