# The third night lacked what the first one wrote

Ids: b2-lab-1
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

Night 1 wrote a baseline, and night 2 only read it. Night 3 found none, made another, and exited 0 with other numbers than at home.

## Cause

`--after` gave only the last output, which has only what that night changed.

## Fix

[The record of a folder](../the-folder-that-a-night-leaves.md) lists each inherited file that the job left alone. The next job knows its name, size, mode and time. If a trial reads it, `exec` gives every member its own from the older folder. Any other job that reads it fails by name.

## Test

`TestNightsThroughTwinstepEqualNightsInOneFolder` and `TestAFileOfAnOlderNightIsGivenWhenItIsNeededOrRefusedByName`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The trial begins again for each family of such files. The older folder must still be there. What a chain had already lost under an earlier release stays lost, since no record says whether a job removed it.

## Attempt to break it

An independent tester: Chains of up to five nights that rotate, rename, touch and read older files, with 150 files a night and odd names, equalled native runs; alternating two folders was refused by name. A file that the lab removes from an older night's folder is still found (b2-chains-5). A file that two nights of 88c8937c had already lost stayed lost, as recorded.
