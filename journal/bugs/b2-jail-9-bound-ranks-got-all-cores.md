# Under plain `mpirun -np 2`, ranks started more threads than at home

Ids: b2-jail-9
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A model had a random stream for each OpenMP thread. The compared member gave 62 in place of 57, and `exec` exited 0.

## Cause

Open MPI binds each of two ranks to a core. Our launcher took binding for a matter of speed, and ignored it.

## Fix

The session records how many processors each core, cache, memory node and package of the lab has. Our launchers give each rank as many as the real ones would, from the flags, settings and variables that choose that.
A way of binding that they do not have fails by name, unless `OMP_NUM_THREADS` is set. Each flag that is still ignored has its reason beside it.

Three more differences were mended with it. MPICH's `-env` outranks `-genv`, and it combines the bits of its ranks' statuses. Both launchers use up their standard input.

## Test

The script `exec_as_mpirun` compares 15 ways of binding, and those three, with both real launchers. It failed first. `TestPartsCountTheUsableProcessorsOfTwoSockets` has a made-up machine, since ours has one socket and no hyperthreads.

## Cost

Workers learn those counts. Add a program again to get the fix. Slots in a host file, and settings in Open MPI's own files, are not read. The defaults are those of Open MPI 4.1.

## What else was tried or weighed

To refuse every threaded rank without `OMP_NUM_THREADS` would turn away runs that are right today. One processor for each bound rank is wrong on any machine with hyperthreads.
We first assumed that Open MPI keeps within `taskset`. It does not, so the counts are those of the control group.

## Attempt to break it

An independent tester: About 20 ways of binding with Open MPI and MPICH gave the native counts of processors. A binding that ran before is refused with the advice to set OMP_NUM_THREADS, though -x sets it (b2-sleeps-7).
