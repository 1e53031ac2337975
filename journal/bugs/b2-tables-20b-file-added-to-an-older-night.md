# A file that was added to an older night's folder was missing

Ids: b2-tables-20b
State: fixed
Found by: the work on b2-tables-20

## How it showed

The lab put `notes` into Monday's folder after Tuesday had run. Wednesday was told that there is no such file, and exited 0.

## Cause

Only last night's folder was searched for new names.

## Fix

Each night notes the lab's own names in every folder of its chain. A name that last night did not see there joins the start, unless the record has that name. So a file that a job has removed does not come back.

## Test

`TestAFileThatIsAddedToAnOlderNightIsThereUntilAJobRemovesIt`, in `cmd/twinstep`. Its first three nights were the test that was expected to fail.

## Cost

Each night lists every older folder of each member. That was not timed. The search goes back no further than a night with `--take`, or one that another command or an earlier release has saved.

## What else was tried or weighed

Times cannot tell what is new, since `cp -r` changes them all. If a repeat looked too, a plot in an old folder would run a finished night again. So a submitted job keeps its start, and the next night gets the file.

## Attempt to break it

An independent tester: Files and directories that are added to an older night are found, also for one member alone. But rewriting or removing such a file runs a finished night again (b2-folders-2), and a filed copy of a namelist overrules the lab's (b2-folders-4); both are new. An edited one is read as empty or refused (b2-folders-1), a linked directory is missing (b2-folders-5), and a night that runs again lacks the file (b2-folders-7).
