# A token submitted a batch 15 s after it had expired

Ids: b2-guards-5
State: fixed
Found by: an independent test of roles and bad input, on 88c8937c

## How it showed

The headers of a submission were sent before the token expired, and its body afterwards. The batch was stored.

## Cause

The check at the door and the check at the end of the body were two pieces of code, and the second asked only about revocation.

## Fix

Both now use [one rule](b2-operator-9-revoked-token-finishes-its-backup.md). It is also asked before each write of a call.

## Test

`TestACallThatWasHeldBackGetsNoAnswerAfterItsTokenHasExpired` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

One more look at the ledger for each write.

## Attempt to break it

An independent tester: The original script passes. We read the check before each write, and tried no other input.
