# A member uses the lab's cache, if the trial asked for the same times and did not compare them

Ids: times-2
State: open
Found by: the developer who fixed times-1, looking for what that fix cannot see

## How it showed

A model asks for the times of `table` and `nml`, and compares them only if its argument is not 1. The members' namelists replaced the lab's, and were older than the lab's table.
Member 2 used the table, and `exec` exited 0. That is its answer at home after `cp -p`, but not after `cp`. The rule before times-1 gave the second, and so was right for this model and wrong for its mirror image.

## Cause

The trial is of the first member, and may be cut short. It clears two files if their order made no difference to what it ran. Another member, or a later part of the run, may heed that order.
So may one whose two choices are alike only in the trial, though it must then read both files either way.

## Fix

The fix of [times-1](times-1-given-cache-seems-fresh.md) is the attempt. A kernel cannot see a comparison, so to be sure, every such member would have to run to its end in both orders. To clear
nothing would refuse every Fortran or Python model whose members' files are older than any other file that it opens.

## Test

`check/bugs/times-2.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to break.
