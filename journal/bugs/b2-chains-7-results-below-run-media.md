# In an image, results written below `/run/media` were lost

Ids: b2-chains-7
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

The script wrote to a disk where Fedora mounts it. The write failed in both runs, and `exec` exited 0.

## Cause

All of `/run` counted as the image's.

## Fix

The lab's `/run/media` shows through, with the guards that `/mnt` has. The tester also suspected `/var/lib`. That is unchanged: a write to a directory that only the lab has in one of the system's places fails as it would in a container, and nothing refuses a script that ignores it.

## Test

`TestNoResultIsLostOnARemovableDiskBesideAnImage`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

On such a machine a job has a `/run`, even if its image has none.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
