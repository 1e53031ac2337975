# A write that the old node refused stopped the restored cluster

Ids: b2-rollbacks-4
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

A restored node had confirmed a write. The old machine came back, was sent a write, and refused it. The restored node then exited at every start, and said that the restore had been taken back.

## Cause

The fix of [known-3](b2-known-3-cut-off-majority.md) brought it in. A node stored the note that takes a restore back, and only then read the notes that showed it had lost. The same held the other way round: a restored node that had been taken back stored its first milestone, and so stopped the live ledger.

## Fix

A node reads the notes before it stores the first one that can stop another ledger. It still reads them afterwards, which is what safety rests on. If its first write fails even so, it stores a note that no longer takes the restore back.

We also weighed ignoring that note in a ledger that has confirmed a write. That needs a durable record of the confirmation on every node, and does not mend the other direction.

Two first writes within one round trip to the bucket can still stop both ledgers. Nothing confirmed is lost, and `--lost` chooses one.

## Test

`TestARefusedWriteDoesNotStopTheLedgerThatWroteFirst` in `internal/coordinator/rollback` fails in all three of its orders without the fix. The tester's script passes.

## Cost

One more reading of the bucket's notes before a node's first write.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
