# The lab's directories have mode 755 in a job

Ids: b2-folders-9
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

Under umask 002, `tar cf out.tar out` stopped `exec` with "cannot tell why". Under 022, a directory of mode 775 shows as 755, with exit 0.

## Cause

A program has no mode for a directory. The comparison's copy is made under the umask.

## Fix

A program has the mode of each directory in its folder. In the jail, that is the usual mode at that path, so a record has a line only if a job has left another. A new directory inherits the setgid bit. The run outside gets the same modes.

A repeat treats a new mode like a new time: it counts only if a job has called `stat` there. A memo of 810e1c4c has no modes, and stays valid.

## Test

`TestADirectoryOfTheLabsKeepsItsMode`, in `cmd/twinstep`, failed on 810e1c4c. It compares three nights with a native folder.

## Cost

A directory that `--file` gives under a name that the lab does not have still has 755.

## What else was tried or weighed

To put the mode among a memo's facts would have run every ensemble again after the upgrade, under umask 002, and after each `chmod`.
