# A restore that comes after the check of history does not stop a download

Ids: replica-10
State: fixed
Found by: an independent tester, who tried to break the fix of replica-8

## How it showed

`results --out` was waiting for the lock on its folder while a backup was restored. It then saved 2 outputs on the new history, and only afterwards
exited 1. It showed in 3 runs of 3, and the control passed.

## Cause

History is checked once, before the wait for the folder and before the jobs are listed. By reading, a restore between two pages of a long download
does the same. A restore may have forgotten an alarm.

## Fix

History is checked between each page of the listing and the saving of its outputs, and after the answer for `job --out` (`Client.BeforeSaving`). So every output that is saved was named by the history that the user knows. Python did that already.

## Test

`TestNoOutputIsSavedAfterARestoreWhileTheFolderWasAwaited`. Without the fix: `it has saved an output`. The tester's script prints `ok: nothing was saved`.

## Cost

One more call for each page of a download.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which passed. The paths of `job --out` and of later pages were only read. Nothing was found.
