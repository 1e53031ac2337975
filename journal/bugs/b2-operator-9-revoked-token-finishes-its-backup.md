# A revoked token went on downloading its backup

Ids: b2-operator-9
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

An operator's token began a backup, and was revoked at 3 of 117 MB. The command got all the rest, and exited 0.

## Cause

A token was checked only until its request had been read.

## Fix

`auth/ended.go` has the one rule for whether a token has ended. A backup asks it before each piece, and the transfer of a blob after each 256 KiB, in either direction. A worker's transfer is cut off in the same way once that worker is barred.

## Test

`TestABackupAndADownloadAreCutOffWhenTheirTokenIsRevoked` in `cmd/twinstep` fails without the fix, for both. The tester's script passes. No test covers the worker's transfer.

## Cost

One look at the ledger for each 256 KiB. A backup fails if its token expires before it ends.

## Attempt to break it

An independent tester: The original script passes. We read which routes are cut off, and found no long call but a profile that is not. A worker's transfer was not tried.
