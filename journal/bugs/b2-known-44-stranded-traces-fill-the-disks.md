# Batches that could not be checked filled the disks, and others waited

Ids: b2-known-44
State: fixed in part
Found by: a review of the known issues

## How it showed

Each such batch left one trace on a small disk, so two of them stopped a fleet of two.

## Cause

Every batch was allowed one such trace for the referee to check, even where the referee could not. `--both-at-once` batches had no limit.

## Fix

A job that neither a party nor the referee can check is not started on a limited disk, unless its party is alone, and then within half of the disk. Where the referee can, no more are started on a worker whose disk another job waits for.

**Still open:** traces made before their only checker left for good, or while their party was alone, if the referee cannot stand in.

## Test

`TestSeveralStrandedBatchesDoNotFillEveryTinyDisk` in `internal/testbed/sim` was expected to fail, and passes. `TestKnownBugTracesStayWhenTheirOnlyCheckerHasLeft` shows the rest.

## Cost

Such a batch has no first runs ready when a second party comes.

## What else was tried or weighed

No root can give its trace up, since an honest one must be able to answer. Half of each disk for all such batches together would still shut out a job that needs more than the other half.

## Attempt to break it

An independent tester: Looked for jobs that are wrongly taken for uncheckable. A batch in legs never starts after lost runs (b2-rooms-5), and a party with no time limit and one with a limit wait for each other (b2-rooms-7).
