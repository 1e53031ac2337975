# The last job of a Slurm array gets no time limit

Ids: b2-fleets-1
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P203, P186.
Trigger: `sbatch --array 1-3 --time 10 workers.sbatch`, the usual way to ask for the "several small" allocations that docs/fleets.md advises. One worker starts with `time_limit=none`, so nothing keeps it from runs that Slurm will cut off.
Cause: the last element's `SLURM_JOB_ID` is the array's id, so `squeue --job` prints a line for each element. `work` takes whatever is not one number for "no limit" (deploy/slurm/workers.sbatch).
Repeats: 3 of 3. Three plain jobs pass.

## Fix

The script asks for its own task of the array, as `JOB_TASK`.
At first it listed every job's ID and end, and failed if none was its own. That also changed the call outside arrays, and an older check with a stand-in for `squeue` no longer started a worker.

## Test

`TestTheJobThatHasItsArraysIDKnowsItsOwnEnd` in `deploy/slurm` fails without the fix. The find's script passes on a real Slurm.

## Cost

None.

## Attempt to break it

An independent tester: The script passes on a real Slurm, with a limit for all three jobs. An allocation with no time limit still starts its worker.
