# A job whose two builds differ made an honest worker `limited`

Ids: b2-hints-5
State: fixed
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed

A worker with no jail ran the module, got `drift`, and then suspicion 4.

## Cause

The spot check after a drift was made with the referee's native build, so the module's honest steps counted as garbage.

## Fix

A spot check is made with the build that the worker was granted.

## Test

`TestASpotCheckIsMadeWithTheWorkersOwnBuild` in `internal/sandbox` failed first. The script that showed the bug passes.

## Cost

None.

## What else was tried or weighed

To leave the check out when builds differ would let a lazy worker hide behind such a program.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was run.
