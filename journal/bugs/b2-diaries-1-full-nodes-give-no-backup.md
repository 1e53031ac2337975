# Nodes that had filled up together could make no backup

Ids: b2-diaries-1
State: fixed for `backup`. `receipt` still fails in the same state, and no test is marked for that
Found by: an independent record of clients' calls under faults, on f22bbd51

## How it showed

With no bucket, three equal disks filled up at once, and each node lacked another output. All outputs could be downloaded, but `backup` exited 1 and saved nothing.

## Cause

A backup copies each blob to the serving node's disk. With no room it streamed the blob, but only from a bucket. The fixes of b2-nightly-2 and b2-leads-3 did not meet.

## Fix

With no bucket, `Cluster.Stream` reads from the first peer that has the blob. The backup checks the digest, as before.

## Test

`TestANodeWithNoRoomAndNoBucketReadsABlobFromAPeer` in `internal/storage/blob`. It failed before the fix.

## Cost

If that peer fails midway, or its copy is rotten, the backup fails, and must be repeated.

## What else was tried or weighed

The tester later saw `receipt` fail too, since a node copies a pack to list it. That reads at any offset, so a stream does not serve it. No fix was tried.

The test first shrank the disk of a node that was already running, and the race detector failed it in a run of CI. It now makes a node of its own. It asserts the same.

## Attempt to break it

An independent tester: The script's race did not come about in 20 tries. With one node that had no room, backups were whole though a peer was frozen, was killed midway, or had a rotten copy.
