# `trusted.sh` keeps to one node for jobs of several cores

Ids: b2-fleets-3
State: fixed for cores; open for memory
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P204; docs/fleets.md, "enough nodes to do the trusted work that is owed within 15 minutes".
Trigger: jobs of four cores, as with MPI. By the script's own sum some 50 nodes are needed, and it rents one.
Cause: it adds nodes only if each worker has `.running >= .slots`. `running` counts attempts (internal/coordinator/api/operator.go:71), and `slots` counts cores. By reading, a node whose memory fills first does the same.
Repeats: 3 of 3. Jobs of one core pass.

## Fix

`workers --json` has `running_slots`. The script calls a worker full if another run of its runs' mean width would not fit. Nothing that a client can read says that a worker's memory is full, so that case is left.

## Test

`TestNodesAreRentedOnlyWhileAllAreFullAndTheLimitAllows` in `deploy/slurm` fails without the fix. The find's script passes on a real Slurm.

## Cost

One more field in the API.
