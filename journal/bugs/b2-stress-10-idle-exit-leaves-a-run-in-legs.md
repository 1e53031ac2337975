# A worker with `--idle-exit` left a run in legs

Ids: b2-stress-10
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

The only possible checker logged "a job needs 6.8 GB", and exited.

## Cause

Its node judged by the admission test's job, which is the whole run.

## Fix

It judges by the present leg, as grants do ([fit](../fit.md)).

## Test

`TestAnIdleWorkerStaysForACheckWhateverItWasTestedOn` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

None found.

## What else was tried or weighed

Nothing else: it has the cause of b2-stress-9.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was run.
