# A directory under the name of a lost blob keeps its node `recovering`

Ids: break-last10-3, a twin of break-storage8-3
State: fixed: only a regular file counts as a copy. What follows describes f12b5150.
Found by: an independent tester of the last fixes, on 7528288e

## How it showed

A blob was lost, and a directory was made under its name in the node's `blobs`. The node said that it was handing the blob on, and stayed `recovering`. It still took writes, and was ready again once the directory was removed.
With the right file there, or at 50c21cca, it is ready.

## Cause

[The fix of break-storage8-3](break-storage8-3-unreadable-lost-blob.md) counts any copy that can be opened, and a directory can be.

## Fix

None was tried, since the script was written after the last change to the code. Only a regular file should count.

## Test

`check/bugs/directory-in-place-of-lost-blob.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
