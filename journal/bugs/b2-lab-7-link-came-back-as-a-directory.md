# `latest` still held yesterday after night 2 had moved it

Ids: b2-lab-7
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

Night 2's `ln -sfn day2 latest` made `latest/day2`, and the script reported day 1.

## Cause

A link to an output was saved as a copy, and nothing said that it had been a link.

## Fix

[The record of a folder](../the-folder-that-a-night-leaves.md) lists every link. The next job gets the link in place of the copy. The saved folder still has the copy.

## Test

`TestNightsThroughTwinstepEqualNightsInOneFolder` and `TestASweepGoesOnWithLinksAndModesAndFailsByNameForAnOlderFile`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Such an output has one more file.

## Attempt to break it

An independent tester: Moved links by relative and whole paths, replaced the lab's own link, and kept a link to a directory that grew over four nights; one chain ran in an image. All gave the expected outputs.
