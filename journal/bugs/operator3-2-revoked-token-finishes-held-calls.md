# A revoked token still wrote, by calls that it had begun before

Ids: operator3-2
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

A thief sent the headers of three calls, and held the bodies back. Twelve seconds after the token was revoked, they made a new operator's token, dropped a batch and cancelled another. It showed in 2 runs of 2.

## Cause

A token was checked once, before the request was read.

## Fix

Each write names its token in the log, and the ledger voids it if that has been revoked by then. The caller is told so. A node also checks the token again when it has read a request, so a read that was held back gets no answer.

## What is left

A download or a backup that is already being sent goes on, and so does a call whose token expires meanwhile. The second check of a read goes by the node's own ledger, which may lag.

## Test

`TestAWriteIsVoidIfItsTokenIsRevokedWhileItIsHandled` and `TestACallThatWasHeldBackGetsNoAnswerAfterItsTokenIsRevoked` fail without the fix. The tester's script prints `the revoked token did nothing`.

## Cost

35 bytes in each write of a caller, and a new rule in the ledger. One more look at the token for each call.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. They tried nothing else.
