# The `--include` that a job's reason advised removed that library from the image

Ids: b2-images-4
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

A job failed for a library of its image that no trial had loaded. With the advised `--include`, jobs were told that it was missing, and were accepted without it.

## Cause

Every included path was bound to the lab's machine, though that had nothing there.

## Fix

`Root.Supplies` says when an included path means the image's file: if the lab has none, or if it is a library that both have. To bind whatever the lab has was the first plan, but that would put the lab's `libm` into an image of another distribution. The list of what is sent names such paths. One that neither has is missing, as it is without an image.

## Test

`TestToIncludeAFileOfAnImageDoesNotTakeItAway` in `cmd/twinstep` fails without the fix, for both cases. The tester's script passes.

## Cost

`--include` no longer lays the lab's library over the image's at the same path. Such a library can go in the folder, with `--env LD_LIBRARY_PATH`.

## Attempt to break it

An independent tester: Included a data directory that the image has too, and got the lab's files. An image's library was not reached.
