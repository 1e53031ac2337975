# A drop shielded a lie, though the job's input was still stored

Ids: b2-days-7
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

Every night read one large file. Colluders got Monday wrong, Monday was dropped, and a day later one was convicted. Tuesday, which was built on it, got no alarm, and `audit mon` was refused.

## Cause

`InputsKept` asked whether the job had any blob, and not whether one had gone.

## Fix

It now looks each blob up. A recall of a pruned job names its inputs and its program again until it ends, since the batch that keeps them may be dropped too.
Outlines are deleted in a pass of their own, after the whole batch has released its inputs, and only from jobs that cannot be run then.
Keeping all outlines would have been simpler, but costs about 80 MB for each night of 40,000 jobs. Claims are still deleted, so such a lie gets its alarm, but may get no verdict.

## Test

`TestADroppedLieIsFoundWhileAnotherBatchKeepsItsInput` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

A drop writes each job's record once or twice. More dropped jobs keep their outlines, and can be recalled.

## Attempt to break it

An independent tester: A wrong dropped run in legs, whose input another batch kept, got its alarm by recall and by audit. If 88c8937c had pruned it, it was blocked, unless the conviction also came before the upgrade (b2-sweeps-2). See also b2-sweeps-3.
