# A recall never ended if it met the audit for a liar's opponent

Ids: break-ledger8-1
State: fixed
Found by: an independent tester of the last fixes to the ledger, on 4066586b

## How it showed

No trusted worker could take a job that waited for [a liar's opponent](checker5-1-liar-that-answers-is-not-named.md). A voucher was then convicted elsewhere. Two idle third parties were never asked, and `wait` never returned. That fix caused this.

## Cause

An audit goes before all other reasons for a recall, and this one was given up only while it was the job's only reason.

## Fix

It is now given up as soon as the job is doubted, or its output is lost. The recall's own run is an opponent for the liar too.

## Test

`TestARecallDoesNotWaitForALiarsOpponent` in `internal/protocol/ledger` fails without the fix. It has no case for a lost output. The tester's script passes.

## Cost

None.

## Attempt to break it

The same tester, on 7e8d8219, ran its script again. A third party ended the recall, and the liar's dispute with that run was open. Before the fix, the recall was still open after 17 minutes.
No node stopped in 10,000 runs of random entries. The case of a lost output was only read.
