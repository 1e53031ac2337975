# A rank that looked for a file in each time step let a queue take the memory

Ids: b2-polls-1
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on e944b64a. No release had it.

## How it showed

One rank sent 1 MiB a day with `MPI_Send`, while the other took 100,000 time steps. The job failed when that one then allocated half of its memory.

## Cause

The fix of b2-sleeps-4 doubled every full queue once a rank had polled for a while, even if the job was advancing. A long blocking send waits at home too, and needs no such help.

## Fix

A job that is advancing gets that help only for a send that a real MPI would not wait for.

## Test

The case "busy receiver" of `TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome` failed first. It has no timer, so only the tester's script showed b2-polls-2.

## Cost

None. A stream of short or nonblocking sends beside such a loop can still take the memory, and then fails by name.
