# A real node ran a rehearsal's backup, and the labs' tokens then stayed revoked

Ids: b2-operator-10
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

`restore --replace` was given a rehearsal's backup by mistake. The real node served it. After the right file was restored, the labs' tokens were revoked.

## Cause

The CA was compared only if there was a `--config`. The node copied that ledger's ended tokens into its machine's list.

## Fix

Every restored directory is now kept for its own CA, as a rehearsal's was.

## Test

`TestARealNodeRefusesTheRestoredBackupOfAnotherCluster` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

Whoever has lost the CA has to use `--rehearse`, which makes a new one.

## Attempt to break it

An independent tester: The original script passes, and restores of the cluster's own backups worked, also at a new address. We tried no other foreign backup.
