# A job that ran with `--disk 3.55GB` waited with `--disk 3.8GB`

Ids: b2-stress-5
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

`status` named a need that every worker met.

## Cause

A larger disk reserved more checkpoints, and a first run twice as many, which no longer fitted.

## Fix

A worker keeps only as many checkpoints as still let the job start. So the size that `status` names is exactly what a worker needs.

## Test

`TestEveryJobWithRoomEndsInAnUnevenNight` judges room by that size, and `TestALargerDiskStartsWhatASmallerOneDoes` in `internal/protocol/resources` fails without the fix. The script that first showed it passes.

## Cost

Such a worker keeps fewer checkpoints than its disk's share would allow.

## What else was tried or weighed

Nothing else.

## Attempt to break it

An independent tester: Its script passes. A job that needs 655 MB ran on workers with 900 MB, where the earlier release left it waiting.
