# One night with `--hide` forgets an earlier night's removal

Ids: b2-lists-3
State: open. It is a wrong answer, which 88c8937c gives too
Found by: an independent attempt to break the fixes to records of folders, on b799cfcf

## How it showed

Monday removed the lab's flag `cold`. Tuesday had `--hide cold`, and Wednesday had not. Wednesday found the flag, started cold, and exited 0.

## Cause

Two places drop a removal once the lab lacks the file, and a hidden file looks the same to both: `meetLabsFolder` in `exec`, and `itemOfMark` in the jail.

## Fix

None yet.

## Test

`check/bugs/open/folders/21-hide-forgets-a-removal.sh`, which is expected to fail.

## Cost

None.

## What else was tried or weighed

`exec` was made to keep the removal of a hidden file that the lab had not renewed. That was not enough, since the job then dropped it, and it was undone.
A job must not learn that a hidden file exists, so it would have to hand on every removal for ever, and records would grow (b2-plain-9).
The next thing to try is for `exec` to remember those removals itself, beside the saved folder.
