# A backup that was killed leaves its unfinished file for good

Ids: b2-leads-2
State: open; a fix was built, and taken out
Found by: an independent test of drops, by reading

## How it showed

By reading: each killed `backup` left a hidden file, up to the size of a whole backup, and no later one removed it.

## Cause

It made a temporary file of its own, and removed that only on its way out.

## What was tried

The locked hidden folder that downloads use, which the next backup took over and removed. Within minutes an independent test showed that it could put one backup in another's place (b2-turns-2, b2-turns-3).
A file that is left costs only room, so that fix was undone.

A right one needs the machine's name in the file's, since locks on a share may be local, and a lock on the file itself. Removing hidden files by age will not do: a backup may take any time.

## Test

`TestKnownBugAKilledBackupLeavesItsFile`, which is expected to fail.

## Attempt to break it

An independent tester: A killed backup's folder is removed. But backups side by side in one directory now fail, or exit 0 with another cluster's file: b2-turns-3. On a share with local locks, an unfinished file replaces a good one: b2-turns-2.
