# An image could delete the folder above its root

Ids: image-whiteout
State: fixed

## How it showed

`exec --image` with a layer that has an entry `.wh...` deleted that image's folder in the cache, with its lock, and then failed with "restore parent directory".

## Cause

An entry `.wh.NAME` deletes NAME. umoci 0.6.0 keeps an entry's folder inside the root, but joins NAME to it unchecked, and here NAME is `..`.

## Fix

We now read each layer's entries ourselves, and give umoci one at a time. An image with `.wh...` or `.wh..` is refused, with the entry's name.
Reading every layer once beforehand would be less code, but would decompress it twice.

A name with `../`, or one that passes through a link, is not refused. It is resolved inside the root, as in a container. Ordinary images write through absolute links such as `/var/run`.

## Test

`TestAWhiteoutOfTheFolderAboveIsRefusedByName` fails without the fix. `TestNoLinkLetsALayerTouchAFileOutside` tries seven kinds of entry by five ways out, and found nothing more.
