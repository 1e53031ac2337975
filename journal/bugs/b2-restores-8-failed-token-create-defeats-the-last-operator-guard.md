# A failed `token create` lets the operator revoke the last usable token, and a restore gives no other

Ids: b2-restores-8
State: open
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

The bucket is down. `token create --role operator > next.token` fails and prints no token, but `token` lists `next` as active. `token revoke` of the old one then succeeds.
After a restore of an earlier backup, the token that `restore` printed opens nothing either.

## Cause

The record is logged before `confirm` fails (internal/coordinator/notes.go:93), and the command throws the secret away (cmd/twinstep/token.go:65). That record counts as a lasting operator in
`RevokeTokens` (internal/protocol/roster/token.go:73), and so also in `endAgain`, which then adds no spare. Each repeat of a failed `token create` or `owner add` leaves one more active record.

## Fix

None yet.

## Test

`check/bugs/open/restores/8-failed-token-create-defeats-the-last-operator-guard.sh`.

## Cost

None.

## What else was tried or weighed

Nothing was tried, for lack of time. The guard could count only a token that has been used.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
