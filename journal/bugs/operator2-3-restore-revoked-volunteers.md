# A restore revoked, for good, volunteers who were active in the backup

Ids: operator2-3
State: fixed
Found by: an independent tester of the operator's procedures, on ace4183

## How it showed

An invitation was revoked, and a volunteer came back with a new one. After a backup and a restore, the volunteer was barred, and no invitation could bring it back.

## Cause

A volunteer's token is listed as revoked for as long as its invitation is. `token revoke` noted that, and the restore then revoked the token itself, which is final.

## Fix

While its invitation is revoked, a volunteer's token is noted only if the command named that token or its owner. The nodes' own lists take the ledger's records, which tell the two apart.
A `PIN.revoked` that an earlier build wrote may still have such entries. Delete it after the next backup.

## Test

`TestARestoreDoesNotRevokeAVolunteerWhoHasANewInvitation` fails without the fix. The tester's script prints `the volunteer works, and reads the account`.

## Cost

None.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which passed. The change was otherwise only read, and nothing was found.
