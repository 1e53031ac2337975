# A second user could not save in a shared folder

Ids: b2-downloads-6
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

In a folder with the sticky bit, the second user's `results --out` failed with "open .twinstep-outputs: permission denied".

## Cause

The record had the first user's umask, and the sticky bit kept others from replacing it.

## Fix

The record is made as writable as its folder, and gets the folder's group if that is what may write. It is opened without `O_CREAT` if it exists, and never through a link.
A record for each user was not built, since their lines would have no order.

## Test

`TestWhoeverMayWriteInAFolderMayAddToItsRecord` in `internal/storage/saved` failed before the fix. The script that first showed the bug passes.

## Cost

Whoever may write in a sticky folder can change its record, and so keep an alarm from following a colleague's output.

## Attempt to break it

An independent tester: Its script was run again, and passes. A colleague's download fails if the folder was shared after the first one (b2-again-9).
