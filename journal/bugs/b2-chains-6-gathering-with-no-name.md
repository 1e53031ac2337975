# A gathering with no `name` included the trial's sample

Ids: b2-chains-6
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

A script over `*/sst.nc` printed "4 members, mean 40" for "3 members, mean 20". So did one over `in/*.nc` with the name `in/sst_*.nc`.

## Cause

The check went by the gathered name alone, and skipped the name `*`.

## Fix

With no name, a submission is refused if the trial has listed its folder, and read a file in a directory there that the first member's output has too. With a name in a directory, and no sample of that name, it is refused for the files of that extension that the trial has read there.

## Test

`TestAGatheringJobIsRefusedIfItsTrialHasReadSamplesOfAnotherName`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Such a submission may download one member's output. A file that only looks like a sample must be listed among the job's files. For the top of the folder, see b2-chains-6b.

## Attempt to break it

An independent tester: Its script was run again, and passes. A script that also reads observations under the gathered file's name is refused (b2-again-3).
