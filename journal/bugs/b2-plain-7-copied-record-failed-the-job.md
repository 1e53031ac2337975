# A script that copied a saved folder into its own failed

Ids: b2-plain-7
State: fixed
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

With `--file prev=mon/1`, a script began with `cp -a prev/. .`. The job failed: "it has written a file called .twinstep-folder, and twinstep needs that name".

## Cause

The saved folder has its record, the script copied that too, and the jail would not write over a file of the job's.

## Fix

At the exit, the jail removes such a copy, and writes the job's own record.

## Test

`TestAScriptMayCopyASavedFolderWithItsRecord` in `cmd/twinstep` failed first.

## Cost

Whatever a job writes under that name at the top of its folder is no output. A copy of an earlier release's `.twinstep-links` still fails the job by name.

## What else was tried or weighed

To leave the record out of a given directory would change its pack, which then could not come from the cluster's copy of the output.

## Attempt to break it

An independent tester: Its script passes. Copies of a saved folder with --after and --keep were right. A script that prints after it has copied stdout fails by name, as before.
