# A backup could put another's unfinished file in the place of a good one

Ids: b2-turns-2, b2-turns-3
State: fixed
Found by: an independent attempt to break the fix of b2-leads-2, on 1ecf0da2. No release has it

## How it showed

Two machines backed up into one directory of a share whose locks are local. One printed "Saved and checked", and its good file of 158 MB had become 1 MB of the other's.
In one local directory, 81 of 5,201 backups from ten loops went wrong, and two of them exited 0 with another cluster's file.

## Cause

That fix gave every draft one name, in a folder that any backup could take for abandoned. A backup checks the file that it has open, and renames by name.
Locally, `workspace.Open` can remove a lock that another command has just taken.

## Fix

The fix of b2-leads-2 is undone. Each draft has a random name again, which no other command touches.

## Test

`TestABackupTouchesNoUnfinishedFileOfAnother` failed first.

## Cost

b2-leads-2 is open again. Downloads still use `workspace.Open`. By reading, the race can fail one of two that save single files into one directory, but their drafts have random names.

## What else was tried or weighed

Only a random name in the shared folder. Backups side by side would then fail now and then, which they never did.
