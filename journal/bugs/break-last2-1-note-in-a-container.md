# A note left a tmpfs for a home that was new at each start

Ids: break-last2-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-storage3-2, on 657648a4

## How it showed

A lone node had its configuration on a tmpfs that stayed, and a new state folder at each start, as in a container that is made again on a host that stays up. No real container was used.
Started on an old disk, it served a caller who had no mark. It showed in 2 runs of 2. The commit before refused the disk.

## Cause

The fix of break-storage3-2 took any folder on a disk to outlast one in memory. A node cannot tell which will.

## Fix

The first folder in memory gets a copy of each note, and of the list of revoked tokens. [All copies are read](../joining-notes.md). If the copy fails, the node goes on.

## Test

`TestAFolderInMemoryKeepsTheNotesOfAContainerWhoseHomeIsNew`. Without the fix: `.note reads ""`. On real processes the node now refuses the disk, and the scripts of break-storage3-1 and -2 still pass.

## Cost

One more write to memory for each note, on a node that has such a folder.

## Attempt to break it

An independent tester, on 0ad66644, reran the script, which passed, and failed on the commit before the fix. Those of break-storage3-1 and -2 passed. The node also refused an old disk
after the tmpfs had filled up and it was killed. The fix changed no existing test, and the package's tests passed 20 times. Only lone nodes were run, and no real container. Three things were found:

- The fix made [a rehearsal's notes reach the real node](break-last3-2-rehearsal-shares-the-notes.md), if they share a state folder on a tmpfs.
- After a reboot, the tmpfs gets the note again, but [not the list of revoked tokens](break-last3-3-list-is-not-copied-again.md).
- As before the fix, [a clock that is set back](break-last3-1-clock-set-back-between-notes.md) lets a note that was left in another folder hide a newer one.
