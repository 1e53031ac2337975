# After an upgrade, every `exec` with ranks ran again

Ids: b2-upgrades-3
State: fixed
Found by: an independent test of upgrades, on f095d7c4

## How it showed

The repeat said that `/usr/bin/mpiexec.hydra` had changed, which it had not.

## Cause

The memo has the size and digest of our stand-in for each part of MPI, and this release has new stand-ins.

## Fix

Those two are brought up to date before the memo is checked. The time and mode of the lab's file still count.

## Test

`TestAnotherReleasesStandInForMPIIsNoChangeOfTheLabsFile`, in `internal/sandbox/jail/home`, needs MPICH. The tester's script failed before, and passes.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. Repeats of plain nights without ranks also kept their outputs across the upgrade; no other MPI was tried.
