# With a bucket, evidence had only one copy

Ids: b2-known-28
State: fixed
Found by: an independent test of the known bugs, on 88c8937c

## How it showed

The nodes' disks were replaced in turn, and the bucket's objects then rotted. The output was computed again. The liar stayed convicted with no evidence, and `backup` exited 1.

## Cause

A node's copy of any blob was only a cache.

## Fix

Each node fetches the blobs of evidence, and neither a sweep nor a lack of room removes them. A node on a new disk is not settled until it has them. The background check mends the bucket from those copies.

## Test

`TestANodeKeepsEvidenceBesideTheBucketAndMendsItsObject` in `internal/storage/blob` fails if no blob counts as irreplaceable. The tester's script passes.

## Cost

Each node's disk holds all evidence, with the programs and inputs that it needs. The copies are fetched just after the verdict, and not before it.

## Attempt to break it

An independent tester: The original script passes. But four verdicts filled a small node's disk with evidence that never gives way, and no further large input could be submitted, which worked at 88c8937c (b2-sweeps-1).
