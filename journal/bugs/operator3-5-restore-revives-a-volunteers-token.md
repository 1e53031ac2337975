# A restore brought back a volunteer's revoked token

Ids: operator3-5
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

A volunteer joined after the backup, and its token was revoked. After the restore, its worker joined again with the same secret, and the leaked token worked. It showed in 2 runs of 2.

## Cause

A restore skipped a listed token that the ledger lacked, since an unknown token is refused. But a volunteer draws its own secret, and makes that very token again.

## Fix

The restored ledger gets the record of such a token, as revoked, and with no owner.

## Test

`TestARestoreKeepsOutTheRevokedSecretOfAVolunteerWhoJoinedAfterTheBackup` fails without the fix. The tester's script prints `the token stays revoked`.

## Cost

A new rule in the ledger.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. On three nodes with a bucket, a revoked volunteer stayed out after the same backup was restored twice, and another volunteer joined again.
