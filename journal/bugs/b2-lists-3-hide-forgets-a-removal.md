# One night with `--hide` forgets an earlier night's removal

Ids: b2-lists-3
State: fixed
Found by: an independent attempt to break the fixes to records of folders, on b799cfcf

## How it showed

Monday removed the lab's flag `cold`. Tuesday had `--hide cold`, and Wednesday had not. Wednesday found the flag, started cold, and exited 0.

## Cause

Two places drop a removal once the lab lacks the file, and a hidden file looks the same to both: `meetLabsFolder` in `exec`, and `itemOfMark` in the jail.

## Fix

`exec` keeps the removal of a hidden file that the lab has not renewed, and a job hands on each removal of a start that was stated.
For a sweep, the program has a checksum of the path and time of each hidden file. A job hands a removal on if it finds that. Without the time, to the nanosecond, nobody can test for the name.

## Test

`TestARemovalOutlastsNightsThatHideTheFile`, in `cmd/twinstep`, failed on 810e1c4c. It has both commands, a file that is made again while it is hidden, and one that is moved away and back.

## Cost

`program add` walks through up to 16,384 hidden names. Past that, jobs hand on every removal. A sweep still forgets the removal of a file that no trial had looked at, since that has no time.

## What else was tried or weighed

To hand on every removal would make records grow without end (b2-plain-9), and hide a file that was moved away and back. Our first version had a checksum of the name alone, by which workers could have tested for a hidden name.
