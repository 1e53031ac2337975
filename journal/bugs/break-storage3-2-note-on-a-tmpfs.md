# A note beside a configuration on a tmpfs was gone after a reboot

Ids: break-storage3-2
State: fixed
Found by: an independent tester, who tried to break the fix of known-44, on c713481f

## How it showed

A lone node's configuration was put on a new tmpfs at each start, as secrets often are. Started on an old disk, it served without a confirmed batch, to a caller who had no mark.
It showed in 2 runs of 2. With that tmpfs read-only, the node refused the disk.

## Cause

The node took the first folder that it could write, though it had another that would last. Only the documents said that the folder must outlive a reboot.

## Fix

On Linux, a folder on a tmpfs or ramfs comes last, unless the data is on one too.

## Test

`TestAFolderThatARebootEmptiesIsTheLastChoice` fails without the fix. The tester's script prints `the node refuses the old disk`.

## Cost

None. A node that has no folder that lasts as long as its data, such as one in a container with no volume for its notes, is [as a new machine](known-44-notes-off-the-disk.md#what-is-left) at each start.

## Attempt to break it

An independent tester, on 657648a4, reran the script, which passed. The node also refused an old disk when the tmpfs was reached through a link, or was its working folder.
But [a node whose home was new at each start lost its note](break-last2-1-note-in-a-container.md), which the tmpfs had kept before.
