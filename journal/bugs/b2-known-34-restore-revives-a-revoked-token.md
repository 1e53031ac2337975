# A restore revived a token that its one surviving machine had not seen revoked

Ids: b2-known-34
State: fixed for a restore; open for a lost majority with no bucket
Found by: an independent test of the known limits, on 88c8937c

## How it showed

An operator's token was revoked while node 3 was down. The other two machines were lost, and the backup was restored on node 3's. The token registered an owner.

## Cause

One machine's list was enough to keep the tokens. A revocation was confirmed when only the answering node had listed it, and with a mere warning if the bucket had not.

## Fix

By [one rule](../tokens-after-a-restore.md), a revocation waits for a majority of the lists and for the bucket, and a restore ends every token unless it has a majority of the lists or the bucket's.

A start with `--lost` for a majority still forgets a revocation that only the lost machines had, if there is no bucket. So does a restore on machines that are old images, and the latter is [known-1](b2-known-1-old-images-serve.md).

## Test

`TestARestoreOnTheOneMachineThatMissedARevocationEndsEveryToken` in `cmd/twinstep` fails without the fix. It also showed that only one of the two running nodes had the list when the revocation was confirmed. The tester's script passes.
`TestKnownBugALostMajorityForgetsARevocationIfThereIsNoBucket` shows what is left.

## Cost

More restores end every token. `token revoke` fails while the bucket is down, though the token stops working. It and `backup` can take up to a second longer.

## Attempt to break it

An independent tester: We restored on the same machines, on new ones, and with four earlier binaries, and revoked tokens stayed dead. One came back after a restore on machines that had missed a later ledger (b2-rollbacks-2), and one after --lost while the bucket was down (b2-rollbacks-6).
