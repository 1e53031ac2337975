# A restore revived a token that its one surviving machine had not seen revoked

Ids: b2-known-34
State: fixed for a restore and for a lost majority; open for old disks whose notes are old too
Found by: an independent test of the known limits, on 88c8937c

## How it showed

An operator's token was revoked while node 3 was down. The other two machines were lost, and the backup was restored on node 3's. The token registered an owner.

## Cause

One machine's list was enough to keep the tokens. A revocation was confirmed when only the answering node had listed it, and with a mere warning if the bucket had not.

## Fix

By [one rule](../tokens-after-a-restore.md), a revocation waits for a majority of the lists and for the bucket, and a restore ends every token unless it has a majority of the lists or the bucket's.

A start with `--lost` now follows that rule too. If the gate passes over a majority of machines that have neither disks nor notes, each node records that in `lists-lost`, and tells the nodes that come later. Before it serves, it applies the bucket's lists, or else ends every token.

With no bucket, `--lost` or a restore on old images still forgets a revocation. That is [known-1](b2-known-1-old-images-serve.md).

## Test

`TestARestoreOnTheOneMachineThatMissedARevocationEndsEveryToken` in `cmd/twinstep` fails without the fix. It also showed that only one of the two running nodes had the list when the revocation was confirmed. The tester's script passes.
`TestALostMajorityEndsEveryTokenOnceUnlessMostMachinesAreLeft` failed first. `TestKnownBugOldDisksWithoutTheirNotesForgetARevocationIfThereIsNoBucket` shows what is left.

## Cost

More restores end every token, and so does the loss of most machines with no bucket. `token revoke` fails while the bucket is down, though the token stops working. It and `backup` can take up to a second longer.

## What else was tried or weighed

- Each node could end the tokens with an operator of its own. But the nodes become ready in the same moment, so each would revoke the others' new token.
- Our first test started all three nodes at once, and hung now and then. A lost node that has not answered yet counts as gone, though it may have notes. The gate cannot wait for it, since it may never come. The manual and the test now start new machines last.
- Only the survivor could do it. The new machines would then serve the revoked token until it had.
- A machine could count only if it has notes, whatever its disk. But `--lost` on the right disks is documented to lose nothing, and a container has no notes after a restart.

## Attempt to break it

An independent tester: We restored on the same machines, on new ones, and with four earlier binaries, and revoked tokens stayed dead. One came back after a restore on machines that had missed a later ledger (b2-rollbacks-2), and one after --lost while the bucket was down (b2-rollbacks-6).

An independent tester: Lost most of three and of five machines some 40 times, with late starts and kills. A revoked token works until the one node that has its list is ready: b2-turns-5. A node that was away ends every token a second time: b2-turns-4.

An independent tester: The script passes. A revoked token stayed dead on five nodes, and after a loss that followed a restore and two earlier losses; 88c8937c revives it after a loss.
