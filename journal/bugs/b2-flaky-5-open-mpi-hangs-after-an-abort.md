# A comparison with Open MPI hung now and then

Ids: b2-flaky-5
State: fixed
Found by: a run of CI on an overloaded machine, on 97c3b3ca

## How it showed

`TestOurMpirunStartsAndEndsRanksAsTheRealOnesDo` had waited for seven minutes for the real `mpirun.openmpi`, whose ranks had ended.

## Cause

Open MPI's launcher was in a deadlock inside `PMIx_server_finalize`. One rank aborted straight after `MPI_Init`, while the other was starting or finishing.
By itself, that program crashed the real launcher in 2 of 300 runs. One that aborts after a barrier, while the other rank waits, did so in none of 300.

## Fix

The real launchers are compared with ours on a rank that ends in mid-run. Ours must still give the same status when the rank ends at once.

## Test

That test.

## Cost

Three more short runs.

## Attempt to break it

An independent tester read the change, and found it as strict for our launcher.
