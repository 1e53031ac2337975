# A kept link dangles if the next night clears its target

Ids: b2-lasts-1
State: disputed. Its finder holds it to be a regression, and agrees that a native run does the same
Found by: an independent attempt to break the fix of b2-folders-3, on b62ace3a

## How it showed

A model removes `work`, reads `restart`, writes `work/r`, and links `restart` to that. With `--keep restart`, four nights print 1 1 1 1 and exit 0. At 88c8937c they print 1 2 3 4.
A model with a plain `mkdir work` now fails its second night's trial.

## Cause

The next night gets the link and its target, where it used to get a copy.

## Why it stays

Four nights in one native folder also print 1 1 1 1, and that is what a chain must equal. The old answer came from the copy, which gave other models wrong answers (b2-folders-3).
But a chain that relied on the copy changes with no error. The changelog has the step.

## Test

`TestAKeptLinkDanglesAsAtHomeOnceTheNextNightClearsItsTarget` in `cmd/twinstep` compares three nights with three in one native folder.

## What else was weighed

The trial could refuse a model that removes such a target before it has read it. That was not built.

## A second reader

The argument holds, by reading.
