# A later member with OpenMP found no `OMP_STACKSIZE`

Ids: b5-jail-3, the rest of b2-known-16
State: fixed
Found by: an independent test of the jail

## How it showed

A member that printed the variable, or its threads' size of stack, differed from a native run, and `exec` exited 0.

## Cause

The variable was kept from such programs, since all of each stack would have counted as memory.

## Fix

Every job gets it, and [large stacks count only as they grow](../large-stacks.md).

## Test

`TestOpenMPHasTheLabsLargeStacksAndIsChargedForWhatItUses` failed without the fix. `TestAJobHasTheLabsUser` had wanted the variable to be missing, and now wants it.

## Cost

Addresses, and a fault each time that a stack doubles.

## Attempt to break it

It found a way past the limit on memory, and a crash. See the same entry.
