# After `drop`, a job that gathered an ensemble cannot be retried

Ids: b2-operator-2
State: fixed, unless a wrong member shares its place with another
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

A job gathered 70 members, their batch was dropped, and a member then got an alarm. `retry` exited 1: "the output of mon/10 has been dropped".

## Cause

Gathering keeps only the copy, so `drop` frees the sound members' outputs. `retry` throws the copy away, and asks for every original.

## Fix

A retry takes the input that the job had, leaves out what lies under the wrong members' names, and adds their retries. It reads no sound member's output.

## Test

`check/bugs/fixed/retry-of-a-gathering-job-after-a-drop.sh` had been expected to fail, and now also compares the output with a native run's. `TestARetryGathersTheSameFilesWithoutTheSoundOutputs` has a wrong member with a file too many.

## Cost

Such a retry now needs the gathered input, even if the members' outputs are still there.

## What else was tried or weighed

The copy does not say whose each file is. Where members share a directory, a wrong member's file would pass for a sound one's. So such a job is still gathered from the originals, and is refused by name after a drop. `BATCH/*` always gives each member a name of its own.

Keeping the originals until the gathering job is dropped would work for all, but `drop` would then free nothing.

## Attempt to break it

An independent reading found no way for a wrong member's file to stay, or for a later alarm to miss the retry.
