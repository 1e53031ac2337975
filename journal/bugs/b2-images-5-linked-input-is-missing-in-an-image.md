# With an image, an included link to the lab's data led nowhere

Ids: b2-images-5
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

`inputs/forcing` was a link to `/mnt/forcing`. With `--image` and `--include inputs`, the members ran on their defaults, and `exec` exited 0.

## Cause

The link's target was looked for in the image, and what is missing there is passed over.

## Fix

[The lab's machine shows through where the image has nothing](../beside-an-image.md). A link in an included directory names its target, so that travels. If it leads to data in a place that is the image's alone, such as `/usr/share`, the trial is refused with the `--include` to add.

## Test

`TestAJobInAnImageIsNotToldThatTheLabsDataIsMissing` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

That of the new rule.

## Attempt to break it

An independent tester: Used links to included data, also one inherited from an earlier night, whose job read the right bytes. The lab's data beside a bin directory of the image still looks missing, with exit 0 (b2-chains-8).
