# Tonight's directory was hidden if it was moved into place

Ids: b2-again-5
State: fixed
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

A job archived `inbox/`. The lab replaced it with a directory that it had prepared before that night. The next night found nothing there, and exited 0.

## Cause

A rename changes no time of the files inside a directory, so they passed for those that the job had removed.

## Fix

The memo keeps the inode of each directory of the lab's folder that the program knows of. One with a new ctime has been moved in if its inode is another, or if last night's folder lacked its name. The ctime alone would not do, since every new name inside changes it. Its files then count as tonight's.

## Test

`TestADirectoryThatIsMovedIntoThePlaceOfARemovedOneIsFound`, in `cmd/twinstep`, failed without the fix.

## Cost

One number in the memo for each such directory, and an `lstat` for each directory above a name that both the lab and a member have.

## Attempt to break it

An independent tester: Its script was run again, and passes. After the lab's whole folder was replaced with a copy, the next night was refused by name, and did not take a consumed inbox again.
