# A model with two threads in MPI at once never ended

Ids: b2-jail-12
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

It asked for `MPI_THREAD_MULTIPLE`, and did not look at what it was given. After 90 s its job had neither ended nor failed.

## Cause

A thread's turn ended within an exchange, and the next overwrote the library's arrays.

## Fix

The library notes which thread is in an exchange. If another begins one, or changes the lists of messages, the job fails by name.

## Test

`TestTwoThreadsInMPIAtOnceFailByName` in `internal/sandbox/jail/mpi` fails without the fix.
The tester's script passes.

## Cost

Such a model still does not run. Some that had run were refused too: see b2-pipes-2. It takes effect in programs that are captured from now on, since a program holds its own launcher and library.

## Attempt to break it

An independent tester: Let one thread wait in MPI_Recv while another sends. That ran rightly at 88c8937c, and now fails by name (b2-pipes-2).
