# An audit said for ever that a replayed job was not replayed

Ids: core4-4
State: fixed
Found by: an independent tester of the core, on 50c21cca

## How it showed

Colluders flipped a bit that did not reach the output. In the recall a third party refuted their root and delivered the same output, and a trusted replay ended the recall. Every audit then said "1 of 1 job not replayed", and exited 1.

## Cause

`report.Replayed` wanted the replay itself to have delivered that output. The ledger asks only one holder of a root.

## Fix

Any holder of the replay's root will do, as it does in the ledger.

## Test

`TestAReplayCountsForAnAuditThoughAnotherHolderOfItsRootGaveTheOutput` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester, on 4066586b, ran the script again, which passed, and read the change. It found nothing.
