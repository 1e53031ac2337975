# `mpirun` said to set `OMP_NUM_THREADS`, though `-x` set it

Ids: b2-sleeps-7
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on b1d73f9f

## How it showed

`--bind-to cpu-list:ordered -x OMP_NUM_THREADS=1` was refused. 88c8937c ran it.

## Cause

Our launcher bound a rank before it set the rank's variables.

## Fix

It binds afterwards.

## Test

`TestAnyBindingIsFollowedIfAFlagSetsTheThreads`.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: The original script passes. No other input was tried.
