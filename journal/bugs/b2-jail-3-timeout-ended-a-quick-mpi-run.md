# `timeout 8` ended an MPI run that needs a second at home

Ids: b2-jail-3
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A model called `MPI_Iprobe` in each time step. It was killed at step 729,000 of 1,200,000, the script kept the last checkpoint, and `exec` exited 0.

## Cause

While any timer was set, each standstill took 10 µs, and each probe needs one. The times of the ranks' calls were also added up, though ranks run side by side.

## Fix

A test takes 20 ns, on its own rank's clock. [The clock jumps](../when-the-clock-jumps.md) only over a loop that repeats itself.
Spins had the same mistake: one that counted its passes in a register made the clock jump.

## Test

`TestATestForAMessageTakesNoLongerThanAtHome` failed first, with 11,000 ns. So did the counted spin of `TestTheClockJumpsOnlyOverALoopThatRepeatsItself`, with 3,600 s. The find's script reaches step 1,200,000.

## Cost

Ranks that count their polls while another sleeps wait longer than they did.

## What else was tried or weighed

See [the decision](../when-the-clock-jumps.md#the-options).

## Attempt to break it

An independent tester: Tried probes followed by sleeps, and ranks that wait beside a sleeper. The library's own answers hide a message for many seconds, and a wrong output is accepted (b2-sleeps-1). Naps beside OpenMP ranks, and a loop of MPI_Test and access, are far slower than on 88c8937c (b2-sleeps-2, b2-sleeps-3).
