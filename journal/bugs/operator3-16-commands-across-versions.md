# The runbook said that `receipt` and `backup` work across versions

Ids: operator3-16
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Both refuse a cluster whose formats differ, and so does `exec`. Nothing wrong was handed over.

## Cause

They check what they save. For `receipt` and `exec` that needs the cluster's own rules, so they are right to refuse, and the runbook was wrong. But to check a backup needs only its layout.
A nightly job whose twinstep was upgraded before the cluster saved nothing. And each refusal left its pin, which held up drops for 15 minutes.

## Fix

At first only the runbook was changed. Now `backup` saves and checks any backup whose layout it knows, which is that of every version with the same first number in its data format. It says if another version must restore it.
`restore` refuses such a file as before, and no backup replaces one of another format. If the layout is unknown, `backup` ends its pin.

## Test

`TestAClusterOfAnotherVersionCanBeBackedUpBeforeItsUpgrade` and `TestABackupOfAnUnknownLayoutHoldsUpNoDrop` fail without the fix. In the tester's script, this version backs up a cluster of ace4183, and only `receipt` refuses.

## Cost

None that was seen.

## Attempt to break it

An independent tester, on d7e9bb40, backed up a cluster of 50c21cca twice to one file. The twinstep of 50c21cca replaced that file with its own, and restored it. An unknown layout was only read.
