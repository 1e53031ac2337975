# `trusted.sh` keeps to one node for jobs of several cores

Ids: b2-fleets-3
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P204; docs/fleets.md, "enough nodes to do the trusted work that is owed within 15 minutes".
Trigger: jobs of four cores, as with MPI. By the script's own sum some 50 nodes are needed, and it rents one.
Cause: it adds nodes only if each worker has `.running >= .slots`. `running` counts attempts (internal/coordinator/api/operator.go:71), and `slots` counts cores. By reading, a node whose memory fills first does the same.
Repeats: 3 of 3. Jobs of one core pass.

## Fix

`workers --json` has `running_slots`, and `status --json` has `trusted_jobs_waiting`. The script calls a worker full if another run of its runs' mean width would not fit, or if it has runs while other jobs wait for a trusted worker.

## Test

`TestNodesAreRentedOnlyWhileAllAreFullAndTheLimitAllows` in `deploy/slurm` fails without either half. `TestReplaysThatNoTrustedWorkerHasAreCounted` checks the count. The find's script passes on a real Slurm. The case of memory was run only against stand-ins.

## Cost

Two more fields in the API. A job that fits no node can have nodes rented for it, up to the limit, while all of them have other runs.

## What else was tried or weighed

Renting one more node whenever none is idle needs no field, but would keep an idle node beside every long run.
