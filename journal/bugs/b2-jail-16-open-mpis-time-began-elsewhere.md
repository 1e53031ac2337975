# Open MPI's `MPI_Wtime` did not begin at zero

Ids: b2-jail-16
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

The first call gave zero at home, and another number in a job.

## Cause

Our library gave the steady clock, as MPICH does.

## Fix

In place of Open MPI, it counts from the first call.

## Test

`TestOnlyOpenMPIsTimeBeginsAtZero` compares with both real libraries, and failed without the fix.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: With two ranks that first call it at different times, MPI_Wtime and PMPI_Wtime give what Open MPI gives. So do Fortran's use mpi and use mpi_f08.
