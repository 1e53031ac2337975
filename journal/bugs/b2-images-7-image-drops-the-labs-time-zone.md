# A job in an image did not have the lab's time zone

Ids: b2-images-7
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

With `/etc/localtime` set to Tokyo, a date that the job parsed was nine hours off.

## Cause

That file came from the image.

## Fix

An image's job has the lab's `/etc/localtime` and what it links to, and the lab's `/usr/share/zoneinfo` if the image has none, for `TZ`. The zone's file travels even if no trial reads it.

## Test

`TestAJobInAnImageHasTheLabsZoneAndUser` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

A model that relied on its image's zone needs `--env TZ=...`. An image's digest changes, so the first repeat after the upgrade runs its members again.

## Attempt to break it

An independent tester: TZ=Asia/Tokyo gave the right hour over three nights in an image with no zone files. Another /etc/localtime was not tried.
