# During a move to a bucket, accepted outputs were called lost

Ids: b2-operator-3
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

One node of three had its bucket, and batches ran. `results` showed 14 to 39 of 72 outputs as lost, and their jobs ran again.

## Cause

A worker on that node uploaded straight to the bucket, so no disk had the output. The other nodes asked that node, which answered only for its disk.

## Fix

A node with no bucket says so when it asks for a blob. A node that has one then fetches the blob for it.

## Test

`TestANodeWithoutABucketGetsWhatOnlyThatHasFromOneThatHasIt` in `internal/storage/blob` failed first. The tester's script passes, with 144 runs for 72 jobs.

## Cost

Until the move has ended, each new blob crosses a node that has the bucket.

## What else was tried or weighed

The node could sign no upload until all have a bucket. But it also deletes its own copies once the bucket has them.

We first reused the header that forbids a fetch, but a node with no bucket must never fetch for another. If the bucket is down for over 30 s during a move, two nodes without it can still call such a blob lost, until it is back.

## Attempt to break it

An independent tester: Ran only the script again. It passes, with 144 runs for 72 jobs.
