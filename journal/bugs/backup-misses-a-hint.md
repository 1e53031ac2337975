# A backup called itself incomplete over a lost hint

Ids: hinted_jobs_lost_in_backup
State: fixed
Found by: an independent check of legs, hints and ranks

## Cause

`backup` counted every blob that the ledger names and no node has, and then exited 1. But a checker that lacks a hint computes that state itself.

## Fix

A lost blob does not count if only hints use it in the backup's own image. Hints that exist are still copied, or every restore would report them as lost.

## Test

`TestABackupIsCompleteWithoutAHintUnlessSomethingElseHasTheSameBytes` fails without the fix. In one play of `hinted_jobs_lost_in_backup`, every rule held.
