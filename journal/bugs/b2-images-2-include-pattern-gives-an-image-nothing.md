# With an image, an `--include` with a pattern sent nothing

Ids: b2-images-2
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

`exec --image ocean.tar --include '/mnt/wind{1..2}'` told every member that its file was missing, and exited 0.

## Cause

The image's view was made before the pattern was written out, so the path with the braces was bound. Any path that was not bound was looked for in the image alone.

## Fix

[The lab's machine shows through where the image has nothing](../beside-an-image.md). That alone left the case in which the image has files of those names too, so `exec` now also writes the patterns out before it makes the view.

## Test

`TestAJobInAnImageIsNotToldThatTheLabsDataIsMissing` in `cmd/twinstep` fails without the first part, and `TestToIncludeAFileOfAnImageDoesNotTakeItAway` without the second. The tester's script passes.

## Cost

That of the new rule.

## Attempt to break it

An independent tester: A pattern of 1,000 files works. With 4,000 the comparison cannot start, and blames user namespaces (b2-chains-9).
