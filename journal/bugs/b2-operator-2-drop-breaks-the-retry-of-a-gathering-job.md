# After `drop`, a job that gathered an ensemble cannot be retried

Ids: b2-operator-2
State: open
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

A job gathered 70 members, their batch was dropped, and a member then got an alarm. `retry` exited 1: "the output of mon/10 has been dropped".

## Cause

Gathering keeps only the copy, so `drop` frees the sound members' outputs. `retry` throws the copy away, and asks for every original.

## Fix

None was built, for lack of time.

## Test

`check/bugs/open/operator/2-drop-breaks-the-retry-of-a-gathering-job.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

A retry could take the sound members' files from the old copy. But the copy does not say whose each file is. Where members share a directory, a wrong member's file would pass for a sound one's. So that is safe only for members whose names do not overlap.

Keeping the originals until the gathering job is dropped would work for all, but `drop` would then free nothing.
