# With an image, results written outside the folder were lost with exit 0

Ids: b2-images-9
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

A script with no `set -e` wrote to `/mnt/archive`. Without an image `exec` refuses that. With one it exited 0.

## Cause

The image lacked the directory, so the write failed before the guard heard of it. Where the image had the directory too, as it has `/root`, that was read-only, and the guard took the write to fail at home as well.

## Fix

[The lab's machine shows through where the image has nothing](../beside-an-image.md), and the usual guard applies.

## Test

`TestNoFileBesideAnImageTravelsUnnamedAndNoResultIsLostThere` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

A model in an image that tries to save its settings in the lab's home now needs `--may-lose`, as it does without an image.

## Attempt to break it

An independent tester: A write below /mnt is refused. One below /run/media, or beside a bin directory of the image, is still lost with exit 0 (b2-chains-7, b2-chains-8).
