# Under `mpirun -np 1`, the rank's variables were missing

Ids: b2-lab-14
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

A script printed "total 0" for "total 72", after "byte for byte".

## Cause

The launcher was dropped for both runs of the comparison, and none of its variables was set.

## Fix

It is dropped only for `--function`, and the job then gets its variables. The run outside always has the lab's own launcher.

## Test

`TestOneRankHasTheVariablesOfItsLauncher`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One more process in such a job. A repeat of an earlier release's command runs its members again.

## Attempt to break it

An independent tester: Ran only mpiexec -n 1 as an ordinary user. The rank, size, local rank and PMIX_RANK were set.
