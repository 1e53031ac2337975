# A lock was granted that Linux refuses, or the reverse

Ids: b2-calls-6
State: fixed
Found by: the comparison of random sequences of calls with Linux, on 73c1dd27

## How it showed

A model that locks a file with `flock`, maps it and closes it lost the lock. Locks on two different pipes excluded each other. Closing a descriptor from `O_PATH` dropped the process's locks. `F_GETLK` did not join locks that touch.

## Cause

A mapping did not hold its open file, all pipes had the same empty name, and the list of locks had no order.

## Fix

A mapping keeps a locked file open. `lockedInode` names what is locked. An owner's locks are joined and ordered as in Linux.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 110, 804 and 997. The joining was found by reading.

## Cost

One more number in the state for each mapping.

## What else was tried or weighed

Every mapping could hold its file. But a program with many mapped files would then meet the limit on open files, which it does not today.
