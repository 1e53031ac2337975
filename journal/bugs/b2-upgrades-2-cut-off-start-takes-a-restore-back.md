# A replaced node that had restarted before a restore took that restore back

Ids: b2-upgrades-2
State: fixed for a start from before the restore; open for an automatic start after it
Found by: an independent test of backups, restores and upgrades, on f095d7c4

## How it showed

The old site lost its link, and its nodes restarted without the bucket. The operator restored elsewhere. When the link returned, the old nodes confirmed a batch, and the restored ones stopped with "this restore was taken back".

## Cause

A restore's claim counted as overruled by the start if it was in the run's first reading of the bucket, however late that was.

## Fix

It counts so only if the start itself read it, or if a note shows that it was taken back before. Any other claim stops the node.

A later automatic start still takes the restore back, until that has confirmed a write.

## Test

`TestAStartThatCouldNotSeeARestoreDoesNotTakeItBack` in `internal/coordinator/rollback` failed first. The tester's script passes. `TestKnownBugAnAutomaticStartTakesARestoreBack` shows what is left.

## Cost

To take a restore back while the bucket is down needs a second start once it is up.

## What else was tried or weighed

Our first version forgot that a claim stays in the bucket after it was taken back. Any later start during an outage would then have stopped the live cluster.

Taking back could need a flag. But the last release documents that a start on the old directories is enough, and a boot reads the same bytes.

## Attempt to break it

An independent tester: The script passes, and starts without the bucket are harmless once a user has written. Before that, such a start stops a cluster whose restore was already taken back, even after it has ended a batch: b2-lasts-2.
