# Naps beside idle OpenMP threads took minutes

Ids: b2-sleeps-2
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

Two ranks had two threads each, and one napped for 10 ms before each of 300 barriers. That took 21 s on 88c8937c, and had not ended after 100 s. With `OMP_WAIT_POLICY=active`, threads spun through any sleep.

## Cause

An idle thread of libgomp counts its spins in a register, and since the fix of jail-3 a count is progress. So the clock did not jump. Beside a thread that waits in MPI, each spin needs a standstill.

## Fix

For a thread that has stopped inside libgomp, a look leaves out the registers that a called function may overwrite. The library counts only to know when to sleep instead. Whatever the program counts is in the other registers or in memory, and is still compared.

## Test

`TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome`, cases `threads` and `active`. At first they passed without the fix: their job had one core, and libgomp then hardly spins.

## Cost

The case took 53 s on a busy machine, so it may still be slower than on 88c8937c: the two were not timed side by side.
The kernel knows one library by its name. Any other spin that counts its passes still waits out a sleep pass by pass ([jail-6](b2-jail-6-polling-stopped-the-clock.md)). So does libgomp's in a static program without symbols.

## What else was tried or weighed

To leave out all registers again would turn a spin of 32 million passes into an hour. To take a thread that waits in MPI out of the ring would save the standstills, but not the 30 billion spins of `active`. Neither was built.

## Attempt to break it

An independent tester: The original script passes. Ranks that nap or poll beside an OpenMP thread gave the same output as at home, and the same counts whole and in legs.
