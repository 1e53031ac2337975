# When a rank aborts, the others' SIGTERM handlers never run, and a stale restart is accepted

Ids: b2-pipes-4
State: open
Found by: an independent attempt to break the jail's fixes, on ee4360d7

## How it showed, and its cause

Kind: wrong (P9; P142 says only that the others are killed). Regression: no. It is what is left of jail-4.
Trigger: in a member that is not compared, one rank calls `MPI_Abort`. Open MPI sends the others SIGTERM, and a handler saves day 10. The job keeps day 0, and `exec` exits 0. By hand, the same happened for a rank that is killed, and for one that calls `exit(5)` without `MPI_Finalize`.
Cause: `kill_ranks` (mpi/library/mpirun.c) sends SIGKILL at once, for `ABORT_SIGNAL` and for a rank that dies of a signal.
Repeats: 2 of 2. The control passes, and 88c8937c fails alike.
A fix that nobody has built: under Open MPI, send SIGTERM first there too.

## Test

`check/bugs/open/pipes/4-no-sigterm-when-a-rank-aborts.sh` is expected to fail.
