# A majority that was cut off during a restore went on confirming writes

Ids: b2-known-3
State: fixed with a bucket; open without one
Found by: an independent test of the known limits, on 88c8937c

## How it showed

Two nodes of three were out of reach while a backup was restored elsewhere. They confirmed writes that the restored cluster never had.

## Cause

Only the leader looked in the bucket, every 10 s, and no write waited for that. A restored ledger showed there only after its first write.

## Fix

By [the rules](../no-timer-says-current.md), a restored ledger stores a claim before it serves, and each write is followed by a look at the bucket. If old nodes are started in spite of a claim, the ledger that writes first stops the other.

With no bucket, the old majority receives exactly what it would if its minority were merely down, and must then serve. That is left open.

## Test

`TestAMajorityThatMissedARestoreConfirmsNoWriteIfThereIsABucket` and `TestARestoreThatWasTakenBackConfirmsNothingOnceTheOldLedgerHas` in `cmd/twinstep` fail without the fix. `TestKnownBugAMajorityThatReachesNoRestoredNodeConfirmsAWriteIfThereIsNoBucket` shows what is left.

## Cost

That of [known-1](b2-known-1-old-images-serve.md).

## Attempt to break it

An independent tester: We ran an old lone node beside its restored copy, with a bucket, and took a restore back. The old node confirmed nothing after the restored one's write, but the write that it refused stopped the restored node too (b2-rollbacks-4). No cut-off majority of three was staged.

An independent tester: A cut-off majority of three, with a bucket and three writers, confirmed nothing once the restored cluster served, and no repeated write exited 0 while the bucket was down. But old nodes that had restarted without the bucket before the restore, or that are started again automatically, confirm writes and stop the restored cluster (b2-upgrades-2). One rotten note keeps an upgraded cluster from confirming any write (b2-upgrades-4).
