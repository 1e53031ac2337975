# `kill -USR1` on `mpirun` killed the model

Ids: b2-jail-4
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A script asked for a snapshot by a signal to the launcher. The run ended on day 2 of 20, and nothing was printed.

## Cause

SIGUSR1 was the signal by which a rank asks for an abort. The launcher answered it, SIGTERM, SIGINT and SIGALRM with SIGKILL.

## Fix

An abort uses a real-time signal. Seven signals were sent to each real launcher, and ours passes on those that they do. Open MPI's ends its ranks by SIGTERM, and a second later by SIGKILL.

## Test

`TestOurMpirunPassesOnSignalsAsTheRealOnesDo` in `internal/sandbox/jail/mpi` fails without the fix.
The tester's script passes.

## Cost

The wait before SIGTERM caused b2-pipes-5. A rank that ignores SIGTERM now outlives it under MPICH, as at home. It takes effect in programs that are captured from now on, since a program holds its own launcher and library.

## Attempt to break it

An independent tester: Killed Open MPI's launcher while its ranks computed or polled, and let a rank abort, exit or die under both launchers. The new second before SIGTERM lets a killed model finish, with a wrong output that 88c8937c got right (b2-pipes-5). After an abort the other ranks still get no SIGTERM (b2-pipes-4).
