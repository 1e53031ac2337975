# A replaced node that had restarted before a restore took that restore back

Ids: b2-upgrades-2
State: fixed for a node that ran on through the restore; [a limit](../histories-that-look-alike.md#a-restore-is-taken-back-by-a-boot) for one that was off
Found by: an independent test of backups, restores and upgrades, on f095d7c4

## How it showed

The old site lost its link, and its nodes restarted without the bucket. The operator restored elsewhere. When the link returned, the old nodes confirmed a batch, and the restored ones stopped with "this restore was taken back".

## Cause

A restore's claim counted as overruled by the start if it was in the run's first reading of the bucket, however late that was.

## Fix

It counts so only if the start itself read it, or if a note shows that it was taken back before. Any other claim stops the node.

A node that had read the bucket, and then sees a new claim, also stores that claim. No later start takes that restore back, unless it has `--lost` or the other nodes have done so.

## Test

`TestAStartThatCouldNotSeeARestoreDoesNotTakeItBack` in `internal/coordinator/rollback` failed first. The tester's script passes. `TestANodeThatRanOnThroughARestoreTakesItBackOnlyWithLost` has the restart, which had been a test that was expected to fail.

## Cost

To take a restore back while the bucket is down needs a second start once it is up. A cluster that is stopped by a restore which somebody made by mistake needs `--lost`, where a restart was enough.

## What else was tried or weighed

Our first version forgot that a claim stays in the bucket after it was taken back. Any later start during an outage would then have stopped the live cluster.

Taking back could need a flag. But the last release documents that a start on the old directories is enough, and a boot reads the same bytes.

## Attempt to break it

An independent tester: The script passes, and starts without the bucket are harmless once a user has written. Before that, such a start stops a cluster whose restore was already taken back, even after it has ended a batch: b2-lasts-2.

An independent reading of the stored claim found nothing: a minority that ran on rejoins once the others have written, and `--lost` passes it.
