# In an image, the comparison refused a model that asked for its user's name

Ids: b2-images-8
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

For a lab that was not root, `whoami` worked in the jail and failed in the comparison, so `exec` exited 1.

## Cause

The jail has a made-up `/etc/passwd` with the lab's user. The comparison kept the image's.

## Fix

The comparison mounts the same text over that file, and over `/etc/group`.

## Test

`TestAJobInAnImageHasTheLabsZoneAndUser` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: As the user nobody, whoami worked in an image whose /etc/passwd lacks that user. In an image with no such file it fails in both runs.
