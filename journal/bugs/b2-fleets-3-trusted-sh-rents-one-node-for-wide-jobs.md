# `trusted.sh` keeps to one node for jobs of several cores

Ids: b2-fleets-3
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P204; docs/fleets.md, "enough nodes to do the trusted work that is owed within 15 minutes".
Trigger: jobs of four cores, as with MPI. By the script's own sum some 50 nodes are needed, and it rents one.
Cause: it adds nodes only if each worker has `.running >= .slots`. `running` counts attempts (internal/coordinator/api/operator.go:71), and `slots` counts cores. By reading, a node whose memory fills first does the same.
Repeats: 3 of 3. Jobs of one core pass.
A fix that nobody has built: have `workers --json` say whether a worker could take another run.

## Test

`check/bugs/open/fleets/3-trusted-sh-rents-one-node-for-wide-jobs.sh` is expected to fail.
