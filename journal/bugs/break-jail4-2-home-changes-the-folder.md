# A job removed or overwrote the lab's file in its folder by way of `HOME`

Ids: break-jail4-2
State: fixed, but for files that the job was given or has made
Found by: an independent tester of the fixes to a job's times, variables and home, on 707707ae

## How it showed

The lab had `./m.cfg` and no `~/m.cfg`. Member 2 removed the second, and lost the first. Another wrote the second, and read its own text from the first. A third was given `./m.cfg`, and found `~/m.cfg`. `exec` exited 0, as at 00d50ebd.

## Cause

A job's home is its folder. The fix of [clients3-10](clients3-10-home-is-the-folder.md) covered only reading, and only the lab's own files.

## Fix

To remove or rename such a file says that it is missing. To overwrite one that travels fails by name.

## What is left

A file that the job was given, or has made in its folder, also seems to be in its home. No fix was built. `--file .modelrc=...` is the only way to give each member its own `~/.modelrc`, and the jail cannot tell which of the two the lab meant.

## Test

The script `other_spellings`. `check/bugs/break-jail4-2.sh` shows what is left, and is expected to fail.

## Cost

A model that writes `~/NAME`, while its program has a `./NAME`, needs `--env HOME`.

## Attempt to break it

An independent tester only read the change, and found nothing.
