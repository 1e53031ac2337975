# An MPI model that uses `MPI_Issend` silently lost messages

Ids: clients2-1
State: fixed
Found by: an independent tester of the clients, at ace4183

## How it showed

A particle model hands particles over with `MPI_Issend`, and receives until its sends are done. With Open MPI and MPICH it keeps 100 particles. In the jail a member
other than the first had 70, and `exec` exited 0.

## Cause

Our MPI for one rank called every send done at once. A synchronous send is done only when it has been received, and this way of exchanging data rests on that.

## Fix

`MPI_Ssend`, `MPI_Issend` and `MPI_Ssend_init` are done when their message is received. A wait for one that nobody receives fails the job by name, and so does cancelling one.

## Test

`TestItAnswersAsTheRealLibrariesDo` has new cases. Without the fix it failed for both libraries. The tester's script passes.

## Cost

A program that was added earlier keeps the old library, so add it again. An `MPI_Ssend` that only another thread receives, and later, now fails by name, as such an `MPI_Recv` always did.

## Attempt to break it

An independent tester, on 8c6bdd8, reran the script, and tried synchronous sends with `MPI_Probe`, `MPI_Mprobe`, `MPI_PROC_NULL`, a receive posted first, and a persistent request started three times.
The answers were those of Open MPI and MPICH.
