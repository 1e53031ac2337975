# A colleague's file in the folder was writable in a job

Ids: b2-images-15
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

A job could append to a colleague's file of mode 644, which fails at home. The lab's own file of mode 444 was writable in the comparison alone.

## Cause

A job took every file of its folder for its own. The comparison's copies all had the usual mode.

## Fix

Another user's file is read-only in a job if the lab may not write to it, unless the lab may not write to the folder at all. That was the rule for directories already. The copies have their modes.

## Test

`TestAJobCannotWriteAFileOfItsFolderThatTheLabCannot` in `cmd/twinstep` fails without the fix.

## Cost

A model that overwrites a colleague's old output now fails, as it does at home.

## Attempt to break it

An independent tester: An append to a colleague's file failed on both nights of a chain. Nothing was found.
