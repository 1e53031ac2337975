# With an image, `$PWD/forcing` was missing if a link led to the folder

Ids: b2-images-12
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

The lab worked in `/project/ocean`, where `/project` was a link. The members ran on their defaults, and `exec` exited 0.

## Cause

Only the folder's real path was bound.

## Fix

[The lab's machine shows through where the image has nothing](../beside-an-image.md), so a job has the link too.

## Test

`TestAJobInAnImageIsNotToldThatTheLabsDataIsMissing` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

That of the new rule.

## Attempt to break it

An independent tester: A job in an image ran from a folder behind a link, and passed its comparison. A read through $PWD was not checked.
