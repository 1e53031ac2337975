# After a restore, `backup` replaced the only file that had a batch

Ids: operator4-6
State: fixed
Found by: an independent tester of the operator's procedures, on 50c21cca

## How it showed

`latest.tar` had two confirmed batches of which no job had ended. An older backup was restored. The next `backup latest.tar` exited 0, and the only copy of those batches was gone. It showed in 2 runs of 2.

## Cause

[Commands were compared](operator3-20-slow-backup-replaces-a-later-one.md) only within one history. To compare them across a restore would not do either: the restored ledger soon has as many commands and outcomes, but others.

## Fix

A restore records the history and the counts of its backup in the state, beside [its lineage](break-storage7-1-old-majority-under-the-same-names.md), and a manifest lists those records.
A backup replaces a file of another history only if its ledger was restored from that history at the file's counts or later, or if the file has nothing new since a restore of which that holds.

Within one history the counts still decide. So after a `--lost` that gave up commands, a file that has them is kept only until the ledger has as many again.

## Test

`TestABackupAfterARestoreReplacesOnlyTheFilesThatTheLedgerHasBeenThrough` fails without the fix. The tester's script prints `the file still has the batch`.

## Cost

One optional field in the manifest. After the restore of an older backup, or by an earlier build, a nightly backup to the same name fails until the earlier file is moved away.

## Attempt to break it

An independent tester, on ee0e61e6, made 14 backups over five restores and a `--lost`, on one node and on three. They were to the restored file, its twin, a grandparent's, a sibling's and a later one.
The two that would have lost commands were refused, and the others replaced their files.

Another, on 977e5f3b, backed up over an earlier file after `--lost`, a restore, growth to three nodes and to five, the loss of the restored node, and its rebuilding. None of the six was refused.
