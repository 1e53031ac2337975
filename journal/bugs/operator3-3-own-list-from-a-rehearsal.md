# A restore took in a rehearsal's operator, by way of the user's own list

Ids: operator3-3
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

In a rehearsal, the operator made a trainee's token and revoked `admin.token`. After a later, real restore, `admin.token` was refused, and the trainee was the only operator. It showed in 2 runs of 2.

## Cause

`token revoke` kept one list for each pin, which a rehearsal shares. [The fix of operator2-8](operator2-8-rehearsal-took-over-a-restore.md) covered only the bucket.

## Fix

The list of a restored ledger is now `PIN.HISTORY.revoked`, unless it has the very addresses at which this user revoked a token before any restore. `restore` reads that of the backup's history, and `PIN.revoked`. Any other may be a rehearsal's, or the real cluster's after an earlier restore, and only the operator knows.
If it would end a token, `restore` refuses, and says to give it to `--revoked` or to delete it.

## Test

`TestARestoreAsksWhetherTheUsersListFromAnEarlierRestoreWasARehearsals` fails without the fix. The tester's script now stops at that refusal. A copy that deletes the file, as it is told, prints `the real tokens work`.

## Cost

Such a restore must be run twice. What earlier builds have put in `PIN.revoked` cannot be told apart.

## Attempt to break it

An independent tester read the change. On 707707ae the script stops at the refusal, and on 196fde08 its mended copy passes. Three restores in a row at the same addresses, with revocations before and between them, asked nothing.
