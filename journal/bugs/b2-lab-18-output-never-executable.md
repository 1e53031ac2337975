# An output was never executable

Ids: b2-lab-18
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

Night 2's `[ -x resume.sh ]` was false, so it started cold.

## Cause

An output's pack had no modes.

## Fix

The pack has the executable bit, also after a gathering. [The record of a folder](../the-folder-that-a-night-leaves.md) has any other mode.

## Test

`TestNightsThroughTwinstepEqualNightsInOneFolder`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The commitment's version is 11.

## Attempt to break it

An independent tester: A mode of 400 on an inherited file lasted through later nights; an output that its own job made executable was not tried again. A job's chmod +x of the lab's file is forgotten once the lab edits that file.
