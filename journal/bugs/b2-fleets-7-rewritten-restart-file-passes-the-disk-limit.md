# One job that rewrites its restart file takes a worker far past `--disk`

Ids: b2-fleets-7
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P188 (the job does not fit; its exception is only that the system enforces nothing); docs/files.md, Limits.
Trigger: `--memory-mib 200 --disk-mib 20`, and a restart file of 16 MiB that is written 170 times. The worker reserves about 400 MB, the run ends well, and its directory has 1,429 MB, with `--disk 1GB`. By reading, each slot can do that at once.
Cause: `openChunkFile` (internal/protocol/trace/chunkfile.go) lets the files' old contents fill the room of all 8 checkpoints. `resources.ToKeep` reserves only as many as the worker can afford, here one, and `AfterRun` never raises that.
Repeats: 2 of 2. With 100 rewrites it had 841 MB. Written once, it passes.
A fix that nobody has built: bound the files' shelf by `chunkBytes(0)`, or reserve what the file may take.

## Test

`check/bugs/open/fleets/7-rewritten-restart-file-passes-the-disk-limit.sh` is expected to fail.
