# An MPI loop that runs for one second by `MPI_Wtime` took minutes, and ranks that poll for ever did not fail

Ids: K53
State: disputed, for the first part. The second is fixed.
Found by: an independent trial of ranks and ensembles, on f39e1ead

## How it showed

A loop of `MPI_Wtime` and `MPI_Allreduce` had not ended after 150 s. Ranks that polled for ever ran to the bound on steps.

## Cause

An exchange takes 250 ns on the job's clock, about as at home, but tens of microseconds on a real one. Nothing looked whether ranks repeat themselves.

## Fix

Ranks that poll in a loop that changes nothing fail by name.

The loop on the clock is not changed. It ends, after 1,275,651 rounds, which took 126 s on an overloaded machine. A native barrier takes 195 to 548 ns, so a native run makes as many or more.
Fewer rounds would be another answer, and a clock that is ahead ends good runs ([the rule](../when-the-clock-jumps.md)). Only a cheaper exchange can shorten it.

## Test

`TestTimePassesForRanksOnlyIfTheyWouldWaitAtHome` has ranks that poll in vain. Without the fix it had not ended after ten minutes.

## Cost

None.

## What else was tried or weighed

A longer exchange on the job's clock would bring b2-jail-3 back.

## Attempt to break it

An independent tester: The dispute holds: a round of MPI_Wtime and MPI_Allreduce took 262 ns natively and 500 ns on the job's clock, each in the best of 100 blocks of 500 rounds. So a native run makes at least as many rounds, and the clock cannot be faster. The slowness is real, and should stay listed as a limit.
