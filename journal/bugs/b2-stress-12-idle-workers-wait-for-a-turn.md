# Workers with `--idle-exit` stayed to take turns at staging a paused batch

Ids: b2-stress-12
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

Six workers left one at a time, an idle time apart.

## Cause

A worker that waits for its turn is not idle, and it was told to wait whether or not the batch had a run for it.

## Fix

It is told to wait only if the batch may yet need its party, by the test that `--idle-exit` uses.

## Test

`TestIdleWorkersDoNotStayForATurnToStageAPausedBatch` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

None found.

## What else was tried or weighed

Changing the worker would have made a second copy of that test.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was run.
