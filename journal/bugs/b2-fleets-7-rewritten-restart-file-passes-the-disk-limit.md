# One job that rewrites its restart file takes a worker far past `--disk`

Ids: b2-fleets-7
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P188 (the job does not fit; its exception is only that the system enforces nothing); docs/files.md, Limits.
Trigger: `--memory-mib 200 --disk-mib 20`, and a restart file of 16 MiB that is written 170 times. The worker reserves about 400 MB, the run ends well, and its directory has 1,429 MB, with `--disk 1GB`. By reading, each slot can do that at once.
Cause: `openChunkFile` (internal/protocol/trace/chunkfile.go) lets the files' old contents fill the room of all 8 checkpoints. `resources.ToKeep` reserves only as many as the worker can afford, here one, and `AfterRun` never raises that.
Repeats: 2 of 2. With 100 rewrites it had 841 MB. Written once, it passes.

## Fix

A run that outgrows what was reserved for it is lent more only while the worker's directory stays within `--disk`. Otherwise the worker gives it back, and says to raise `--disk-mib`. A finished run keeps what it really took, in the sums of the worker and of the leader.

## Test

`TestARunGoesBeyondItsReservedDiskOnlyWhileTheLimitHasRoom` in `internal/worker`, and `TestARunThatWentBeyondItsReservedDiskKeepsWhatItTook` in `internal/protocol/resources`. Both were written with the fix. The find's script waits for the run to end, so it can no longer tell. A copy that watches the directory saw at most 954 MB with `--disk 1GB`, and a finished run of 1,429 MB with `--disk 2GB`.

## Cost

Such a job no longer ends on a worker that lacks the room. Runs that had started before it may still grow into their own reserved room afterwards.

## What else was tried or weighed

A lower bound on old contents would fail jobs that are right today. Reserving the room of all checkpoints would turn most jobs away from small disks.

## Attempt to break it

An independent tester: A run that fits the disk is given back for ever once the cache holds the inputs of dropped batches: b2-turns-1. With an empty cache it is accepted.
