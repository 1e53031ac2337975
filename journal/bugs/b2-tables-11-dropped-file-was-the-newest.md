# A file that `--keep` left out was newer than all others

Ids: b2-tables-11
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

A stamp looked newer than the lab's edited forcing, so Tuesday ran with Monday's wind.

## Cause

The record has no time for such a file, and it got tonight's.

## Fix

It gets the time of the end of the night that wrote it, and later records keep that.

## Test

`TestAFileThatKeepHasLeftOutIsAsOldAsItsNight`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Its order among the files of its own night is still lost.

## What else was tried or weighed

To record its own time would make every such output depend on the job's clock.

## Attempt to break it

An independent tester: Its script passes. A dropped stamp that was written before the restart comes back newer, and the next night starts cold with exit 0 (b2-stages-10).
