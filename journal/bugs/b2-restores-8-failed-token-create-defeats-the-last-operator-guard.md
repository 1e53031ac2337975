# A failed `token create` lets the operator revoke the last usable token, and a restore gives no other

Ids: b2-restores-8
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

The bucket is down. `token create --role operator > next.token` fails and prints no token, but `token` lists `next` as active. `token revoke` of the old one then succeeds.
After a restore of an earlier backup, the token that `restore` printed opens nothing either.

## Cause

The record is logged before `confirm` fails (internal/coordinator/notes.go:93), and the command throws the secret away (cmd/twinstep/token.go:65). That record counts as a lasting operator in
`RevokeTokens` (internal/protocol/roster/token.go:73), and so also in `endAgain`, which then adds no spare. Each repeat of a failed `token create` or `owner add` leaves one more active record.

## Fix

`token create` prints the token whenever the cluster may have it, which is after a timeout or an interrupt. It still fails, and says why it has printed it. The Go client returns the token with the error.

## Test

`TestATokenThatMayHaveBeenCreatedIsPrinted` in `cmd/twinstep` failed first. The tester's script passes.

## Cost

A failed command can have output.

## What else was tried or weighed

The guard could count only a token that has been used. That would refuse the usual change of tokens, in which the old one revokes itself. A restore could always add its own operator, but that was b2-operator-6.

So the guard still cannot know that somebody holds a token. An operator who throws the output away, or kills the command with SIGKILL, and then revokes the old token with itself, is locked out. A failed `owner add` still leaves a record that nobody can use.

## Attempt to break it

An independent tester: A timeout prints the token, and a refusal prints none. Ctrl-C and SIGTERM print nothing though the cluster has the token: b2-turns-6.
