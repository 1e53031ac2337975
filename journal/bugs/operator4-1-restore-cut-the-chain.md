# A restore that forgot one night cut the chain of alarms

Ids: operator4-1, a twin of operator-4
State: fixed
Found by: an independent tester of the operator's commands, on 50c21cca

## How it showed

Night 1 was wrong, and a restore forgot night 2. Night 3 went on from the lab's copy of night 2. Night 1 then got its alarms, but night 3 exited 0, its `report` said yes, and night 4 went on from it.

## Cause

`exec` took a batch that it could not find for another lab's, and sent its outputs as plain files.

## Fix

The memo keeps the lab of each saved output, and the cluster tells a caller its own. If they are the same and the batch is gone, `exec` exits 3, and says to repeat the command that saved it.

## Test

`TestNoExecGoesOnFromAnOutputThatTheClusterDoesNotVouchFor` fails without the fix. The tester's script passes, and is `check/bugs/fixed/restore-forgets-middle-night.sh`.

## Cost

After a restore, the forgotten nights of a chain must run again before the next one can. A chain that continues in place cannot do that, and must go on from a copy, which no alarm follows.
The API has a new field, `lab` in `ListBatchesResponse`. Outputs that an earlier version saved have no lab, and are still taken for another's.

## Attempt to break it

An independent tester, on 94cc51f5, reran the script, and had a restore forget two nights of a chain. Each later night was refused until those before it had run again, and was then right.
Chains from dropped batches, from a copied folder and in place ran as on 50c21cca. Nothing was found.
