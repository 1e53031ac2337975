# A second restore made a forgotten token an operator's again

Ids: b2-operator-5
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

A restore forgot a contractor's token. Later another operator's was revoked, and a newer backup was restored. The contractor could do anything again.

## Cause

When it revoked an operator again, a restore added the operators of every list. The user's file and the bucket had those of all ledgers. The user's file was also applied by itself, before the others.

## Fix

A list says of which epoch its operators are, and only the latest count. The node joins the user's list to the others, by [one rule](../tokens-after-a-restore.md).

## Test

`TestARestoreAddsOnlyTheOperatorsOfTheLatestLedger` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

The list of an earlier release adds no operator, so the printed token may have to take that place.

## Attempt to break it

An independent tester: The original script passes. We replaced the operator's token after a restore had been taken back, and the next restore forgot the new token (b2-rollbacks-3).
