# A worker that was started again threw away all its runs

Ids: b2-stress-7
State: fixed
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

A worker with the default `--disk` had five runs, as many as fit. After `kill -9` and a restart, all ended with "the job does not fit the worker's limits".

## Cause

The default is half of the free disk, and the worker's own traces counted as somebody else's files. A run that had just been failed still counted against the others, so a small excess failed every one.

## Fix

The default counts traces as free, as it did the cache. `hasRoom` leaves failed attempts out.

## Test

`TestARestartWithALittleLessDiskCostsOnlyTheRunThatDoesNotFit` in `internal/protocol/messaging/workerside` failed first. `TestARestartedWorkerKeepsItsKeyAndItsTraces` checks the count. The find's script passes.

## Cost

None. If other programs have filled the disk meanwhile, the runs that no longer fit are still given back.

## What else was tried or weighed

Resuming every run whatever the limit was weighed, but an owner who restarts with a lower `--disk` means it.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
