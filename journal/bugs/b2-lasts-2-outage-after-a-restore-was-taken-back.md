# After a restore was taken back, a restart without the bucket stops every node

Ids: b2-lasts-2
State: fixed
Found by: an independent attempt to break the fix of b2-upgrades-2, on b62ace3a. No earlier release has it

## How it showed

A restore was taken back, and the old cluster served. Before any user's write, it restarted during an outage of the bucket. When that returned, every node stopped. One more start cured it, and nothing was lost.

## Cause

Only a write stores the note that says that the restore was taken back (`cover` in `rollback/fence.go`). A start that could not read the bucket looks like one from before the restore.

## Fix

A node that was started in spite of a claim repeats that claim in a note of its own history, before its first answer or once it leads (`echoClaims`).
A later start that could not read the bucket does not stop for a claim that has such an echo. A node that has run since before the restore still does.

An echo has only the fields that notes had. It stops no ledger that the claim would not, so the first write still decides between the two.

## Test

`TestAStartInSpiteOfARestoreCountsForALaterOneWithoutTheBucket` in `internal/coordinator/rollback` failed first. `TestAStartInSpiteOfARestoreDecidesNothingElse` guards the other cases, and `TestAStartKnowsWhetherItHasReadEveryNote` the start itself.
The tester's script failed before, and passes on one node, and on three that have ended a batch.

## Cost

A small object from each node for each restore that is taken back. If the bucket is down from just after that start, before any echo, a second start is still needed.

## What else was tried or weighed

On paper: to store `TookBack` at the start would let a mere boot of an old machine stop the restored cluster (b2-rollbacks-4). To delete the claim would let both ledgers write.

## Attempt to break it

An independent tester: The script passes. So did three nodes that were killed after a take-back and started without the bucket, and their first write kept the restored ledger from serving.
