# A directory that was linked into an older night's folder was missing

Ids: b2-folders-5
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

Wednesday found no `obs/a`, and exited 0.

## Cause

Only plain files counted as added.

## Fix

The job gets the link. It is the lab's own, so a trial may read through it.

## Test

`TestADirectoryMayBeLinkedIntoAnOlderNight`, in `cmd/twinstep`. The tester's script failed before, and passes.

## Cost

The link stays in the chain if the lab takes it out of that folder later.

## What else was tried or weighed

To follow the link would put every name of a large tree into the start of each member.

## Attempt to break it

An independent tester: Its script passes. Links to a member's own data, to a directory of the output, to the next night and to nothing were added to an older night. Four later nights and their repeats were right, once the data was named with --include.
