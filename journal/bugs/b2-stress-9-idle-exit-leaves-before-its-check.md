# A worker with `--idle-exit` left before its check, because another batch fitted no worker

Ids: b2-stress-9
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

It logged "too little disk", and exited as idle.

## Cause

Its node asked whether the admission tests' jobs fitted it, and all of those came from the other batch.

## Fix

It asks about the open jobs, and the smallest that each batch has left ([fit](../fit.md)).

## Test

`TestAnIdleWorkerStaysForACheckWhateverItWasTestedOn` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

None found.

## What else was tried or weighed

The first fix told workers that they were not needed until their node had read a new batch, and for a check that was owed after a batch's last outcome. With it the simulated `invited-night` took 1.105 times the ideal, over its limit of 1.10. With both mended it took 1.044, and 1.035 before any change.
No worker of that night has `--idle-exit`, so the extra messages probably only shifted its random choices. Its late job was one whose drawn party did not start for 48 minutes, and that was not explained.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was run.
