# `--after` went on from a failed job's half-written restart

Ids: b2-lab-16
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

The lab saved a failed job's files in the gap among the outputs, and night 2 continued from those.

## Cause

`--after` asked only whether the folder existed.

## Fix

It refuses a folder for which the memo says that no output was saved.

## Test

`TestNoMemberGoesOnFromANeighboursOrAFailedJobsFiles`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A lab that has made a member good by hand must give `--after` a copy of the members' folders.

## Attempt to break it

An independent tester: Put files in a failed member's place, and renamed the night's folder. It was refused by name.
