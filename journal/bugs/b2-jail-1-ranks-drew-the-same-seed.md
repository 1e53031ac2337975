# Ranks that were seeded from the clock drew the same numbers

Ids: b2-jail-1
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

Four ranks seeded themselves from the clock's nanoseconds. At home they had four streams, and in each job one.

## Cause

A standstill gives all lanes the same time, and the same code then reads the same ticks.

## Fix

Our `mpirun` has each rank make a new call, `stagger`, which adds 7 µs for each lower rank to what it reads. Files keep one clock.
To do that in `launch` itself would need no new call, but could change the times that an old result has printed, and so fail its audit.

## Test

`TestRanksReadDifferentTimesAndDateTheirFilesInOrder` in `internal/sandbox/jail/whole` fails while the call does nothing.
The tester's script passes.

## Cost

The ranks' clocks are up to 0.44 ms apart. Seeds from milliseconds or from the processor's time can still be equal. It takes effect in programs that are captured from now on, since a program holds its own launcher and library.

## Attempt to break it

An independent tester: The original script passes. Three ranks printed their clocks and their files' times through legs of one step and were accepted, and an MPI result of 88c8937c that prints times passed its audit after an upgrade.
