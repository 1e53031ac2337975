# After a restore is taken back, `--lost 3` revokes every lab's and operator's token

Ids: b2-restores-6
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

No bucket. Two machines are away, so the operator restores on the first and two spares. The two return before any write, and the restore is taken back. All tokens work.
Later node 3 dies, and the others start with `--lost 3`. The lab's and the operator's tokens are now revoked.

## Cause

Since 4f8f6a7a, a restore with one machine's notes ends every token (rollback/restored.go:70). `EndTokens` marks them `Revoked`, and `save` lists them on that machine at once, as if somebody had revoked them.
Taking the restore back leaves the list, and `revokeListed` (revocations.go:197) applies it at any `--lost`.

## Fix

A restored ledger lists nothing until it has confirmed something, after which it cannot be taken back. So neither a machine nor the bucket learns of tokens that a trial has ended.

## Test

`TestARestoreListsTheTokensThatItEndedOnlyOnceItHasWritten`.

## Cost

If the only write is a `token revoke` of a token that has already ended, only the node that answers may list it. A write that the bucket then refuses has been listed too.

## What else was tried or weighed

Never listing such tokens was weighed. But the operator sees them as revoked, so would not revoke a stolen one, and a later restore would revive it.

## Attempt to break it

An independent tester: Its script passes, and so does a restore that is made while the bucket is down and then taken back. The same restore under 88c8937c ends every token at a later --lost (b2-copies-3).
