# A restart that night 1 had removed was back on night 2

Ids: b2-lab-2
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

Night 1 replaced the lab's `restart/day0` by `restart/day1`. Night 2 had both, computed day 1 again, and exited 0.

## Cause

An output recorded no removals, and was laid over the lab's whole folder.

## Fix

[The record of a folder](../the-folder-that-a-night-leaves.md) lists removals, with the time of the lab's file. The next job hides that file, unless the lab has made it again. To let a taken directory replace the lab's was considered, but would lose the lab's unchanged files in it.

## Test

`TestNightsThroughTwinstepEqualNightsInOneFolder` and `TestARemovedRestartStaysRemovedUntilTheLabMakesItAgain`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A script that consumes one of the lab's files each night now lacks it on the second, as at home. A copy of the lab's folder without its times counts as making the files again.

## Attempt to break it

An independent tester: Removing after overwriting, removing in one member only, and replacing files by directories and links equalled native runs. Two regressions hide a new input with exit 0: one in a directory that a job had removed (b2-chains-1), and one staged again with cp -p (b2-chains-2).
