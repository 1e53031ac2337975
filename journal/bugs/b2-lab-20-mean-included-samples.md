# An ensemble mean included the sample files of its trial

Ids: b2-lab-20
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

A gathering job printed "5 members, mean 72" for "3 members, mean 20".

## Cause

A job's files are laid over the program's, and nothing checked what showed through.

## Fix

A submission is refused, by name, if the program has listed the directory and has other files there that match the gathered `name`.

## Test

`TestAGatheringJobIsRefusedIfItsProgramHasSamplesOfThatName`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A submission that gathers downloads its program. A directory from `--file` is still merged with the lab's, as `cp -r` does.

## Attempt to break it

An independent tester: Samples that match the gathered name, as files or as directories, are refused. With no name, or a name narrower than the script's glob, they still enter the mean (b2-chains-6).
