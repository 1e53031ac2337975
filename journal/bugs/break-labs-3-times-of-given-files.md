# A model that compares the times of its files picked the wrong one

Ids: break-labs-3
State: fixed
Found by: an independent tester of the latest fixes

## How it showed

In both cases `exec` exited 0.

- Each member was given two restart files with `--file`. The lab's folder had a file with the name of the older one only. The model took that
  one for the newer. It was right before the fix of break-jail-1, and wrong in 7d183a9.
- The case of break-jail-1, with the namelist inside a directory that `--file` gives: member 2 used the lab's cache. 7d183a9 was right.

## Cause

`Tree.TimeOf` judged each file alone. A single file that replaced the lab's was a fresh copy, and all others kept their times.

## Fix

One rule now dates all of a job's inputs together, single or not (`Tree.FreshCopies`). The oldest input that replaces a file of the lab's with another
time is a fresh copy, and so is every newer input. They keep their order, in whole seconds too, and the job's date begins after the last. An earlier
output that is taken from the cluster never counts as replacing, and a file with the time of the lab's is judged as in jail-1. A trial
records the lab's replaced files before its first call, so that no time changes while it runs. The run outside the jail uses the same rule.

That rule has since been replaced by the one of [times-1](times-1-given-cache-seems-fresh.md#fix).

## Test

The script `replaced_in_order` has both cases. Without the fix: ``no match for `^new$` ``. `TestWhatAJobWritesIsNewerThanAnInputThatWasMadeAfterTheTrial`, which then had another name; without the fix,
`a has the time 1600000000`. The tester's script prints `ok: new2 co2=2`, and those of jail-1, jail-5, clients-15, clients-16 and break-jail-1 still pass.

## Cost

The jail cannot know whether the lab would use `cp -r` or `cp -a`. A directory is now treated as by the first, which is wrong for a lab that means the
second: see [times-1](times-1-given-cache-seems-fresh.md).

Workers learn the name, size and time of each file of the lab's that the trial's inputs replace. A job's date begins up to a second later for each fresh copy. The clock
outside the jail is not moved, so there a copy can be newer than what the job writes. No format has changed.

## Attempt to break it

An independent tester, on 61f3788, reran the scripts of this bug and of break-jail-1, which pass, and compared other cases with 634636b and 7d183a9. It found three bugs:

- [break-final-1](break-final-1-replaced-file-is-not-noticed.md), a twin that the fix misses: the replaced file is behind a link, or only a later member replaces it.
- [break-final-2](break-final-2-fresh-copies-out-of-order.md), which the fix brought: a file with the time of the lab's loses its place in the order.
- [break-final-3](break-final-3-copies-in-the-future-outside.md), which the fix brought: the cost above, of the clock outside, makes `exec` refuse a model with as few as three inputs.

Its verdict on keeping the fix is in [times-1](times-1-given-cache-seems-fresh.md#attempt-to-break-it). It did not try earlier outputs as inputs, or a dispute about such a job.
