# A model that its script had killed ran to its end

Ids: b2-pipes-5
State: fixed
Found by: an independent test of the jail's fixes, on ee4360d7

## How it showed

A script did `kill` on Open MPI's `mpirun` when the model reported that it was unstable. The model went on and overwrote its restart, and `exec` exited 0.

## Cause

The fix of b2-jail-4 copied the real launcher's wait of a second before SIGTERM. On the job's clock, that is tens of billions of instructions.

## Fix

After a signal, the launcher sends SIGTERM at once. It blocks SIGTERM and SIGINT while it starts the ranks, so that a new rank does not answer them with the launcher's handlers.

## Test

`TestOurMpirunDoesNotDelayAKill` in `internal/sandbox/jail/mpi` fails without the fix. The case that showed the bug passes. The test's first form had a second rank, which died of the test's own signals, so it failed for the wrong reason.

## Cost

A model that at home ends within the real launcher's second is killed in a job, as in 88c8937c. A rank that survives SIGTERM still has a second of the job's clock until SIGKILL, and can get further than at home. It takes effect in programs that are captured from now on.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
