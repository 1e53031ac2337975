# When a rank aborted, the others' SIGTERM handlers never ran, and a stale restart was accepted

Ids: b2-pipes-4
State: fixed
Found by: an independent attempt to break the jail's fixes, on ee4360d7

## How it showed

In a member that was not compared, one rank called `MPI_Abort`. Open MPI sends the others SIGTERM, and a handler saves day 10. The job kept day 0, and `exec` exited 0.

## Cause

Our launcher had two ways to end ranks. The one for an abort, and for a rank that dies of a signal, sent SIGKILL at once.

## Fix

Each launcher has one way. Open MPI's sends SIGTERM, and SIGKILL a second later. A rank that has been sent SIGTERM may exit without `MPI_Finalize`, which would else have failed the job.

## Test

The script `exec_as_mpirun` has a rank that aborts, one that is killed and one that exits. All three kept day 0 first.

## Cost

A rank that ignores SIGTERM runs on for a second of the job's clock.

## What else was tried or weighed

The real launcher also waits a second before SIGTERM. In a second of the job's clock, a model could run to its end (b2-pipes-5).
