# A slow backup replaced a later one in the same file

Ids: operator3-20
State: fixed
Found by: an independent tester of the operator's procedures, on b4129eec

## How it showed

A backup was held up. A batch was submitted, and a second backup to the same file exited 0. The first then replaced it, and a restore lacked the batch. It showed in 2 runs of 2.

## Cause

The two were compared only by their outcomes, and no job had ended in between.

## Fix

The manifest also counts the commands in the ledger's history. A backup replaces none of the same history that has more. The comparison comes just before the rename, and takes no lock, so two backups that end in the same instant can still swap.

## Test

`TestASlowBackupDoesNotReplaceOneThatHasALaterSubmission` fails without the fix. The tester's script prints `the file has the batch`.

## Cost

One optional field in the manifest. After a `--lost` that gave up commands, a backup no longer replaces a file that has more of them.

## Attempt to break it

An independent tester reran the script on 54ee2856, which passes. On three nodes and on five, four backups ran at once to one file, each after a submission, and the file had every batch. Backups to that file also passed after a restore. They found nothing.
