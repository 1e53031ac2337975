# A lost output with an alarm made every backup incomplete

Ids: b2-nightly-4
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4

## How it showed

A bit flipped in the only copy of an output that had an alarm. Nine backups in a row exited 1 and replaced nothing, and `status` named no lost output.

## Cause

Nobody computes a wrong output again, but a backup still counted it as a blob that it lacked.

## Fix

A backup does without a lost blob if each job that gave it has an alarm, and no evidence needs it.

## Test

`TestABackupIsCompleteWithoutALostOutputThatHasAnAlarm` fails without the fix. The find's script passes.

## Cost

Such a backup replaces an earlier one, which may have had the last copy of that wrong output.

## What else was tried or weighed

Giving the blob up at the alarm. The lab may want to see what was wrong, and jobs that were built on it still name it.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
