# With a bucket, a backup whose output is larger than a node's disk cannot be restored there

Ids: b2-moves-2
State: open
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

A node with 100 MiB accepted an output of 120 MB, and backed it up. `restore --config` onto its empty disk said that the disk was full, though the manual says that blobs need not fit.

## Cause

`unpack` stores each blob in the directory before it hands it to the bucket.

## Fix

None was tried. An upload reads its source again when it is retried, and a backup is read as a stream, so a fix needs another way to read a blob from the file.

## Test

`check/bugs/open/moves/2-output-must-fit-the-restored-disk.sh`, which is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing is lost, since the restore works on a larger disk. 88c8937c could not make that backup at all.
