# An admission test that was killed counted as a drift, for good

Ids: break-ledger4-1

State: fixed

Found by: an independent tester of the ledger's fixes, on 707707ae

## How it showed

Two sound workers had their child processes killed during the admission test of a native step function. They passed a later test. Of the next night's 20 jobs, all 20 needed a trusted replay. On 00d50ebd none did.

## Cause

The second fix of [known-19](known-19-drifting-alike.md) marked a worker for any failed test, even one that gave no root.

## Fix

A failure marks a worker only if both it and the node finished the run. Any failure still keeps it from the program until it passes.

## Test

`TestOnlyATestThatGaveAnotherRootCountsAsADrift` in `internal/protocol/messaging/nodeside` fails without the fix. With the tester's script, none of the 20 has a replay.

## Cost

`Tested` has a new field.

## Attempt to break it

Another independent tester had found the same bug with a script of its own, which kills the sandboxes of two workers. On 6aa1f0ee, none of its 10 later jobs needed a replay. It tried nothing else.

A third ran the first script again on 649606fe, and none of the 20 had a replay. Random entries with unfinished and stale tests stopped no node.
