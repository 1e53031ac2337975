# Under `timeout 1h`, a job that lacked memory for its messages was accepted half done

Ids: b2-jail-8
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A larger member's `MPI_Isend` needed a queue that did not fit. `timeout` killed `mpirun` on day 9 of 30, and `exec` exited 0.

## Cause

If any timer was set, the clock jumped to it in place of failing the job, since a sleeping rank might yet take the messages.

## Fix

Time passes only if a rank does sleep. If a rank gets a signal while the sender still waits, the job fails and says to raise `--memory-mib`.

## Test

`TestTimePassesForRanksOnlyIfTheyWouldWaitAtHome`. Its cases with a timer and with a watchdog failed first. The one with only a sleeper must go on running.

## Cost

A job fails by name if it lacks that memory, has a rank that sleeps, and sends a rank a harmless signal meanwhile.

## What else was tried or weighed

To wait only for a sleep in the receiver's lane misses a receiver that waits for a third rank. It also lets a receiver that naps in a loop reach the timer.

## Attempt to break it

An independent tester: A receiver that naps between probes fails, as it should. One that naps for a file, with a deadline of its own, gives up and is accepted (b2-sleeps-5). One that polls for a file brings back day 9 of 30, with memory to spare (b2-sleeps-4).
