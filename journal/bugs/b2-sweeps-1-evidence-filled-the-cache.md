# With a bucket, evidence filled a node's disk for good

Ids: b2-sweeps-1
State: fixed
Found by: an independent test of the fixes for deletions

## How it showed

A node had a disk of 300 MB. Four machines were convicted, each in a job with an input of 45 MB. The next such job could not be submitted, and no command freed the room. On 88c8937c it could.

## Cause

The fix of b2-known-28 kept each node's copy of all evidence, with the job's whole input, even when room was short and the bucket had a sound copy.

## Fix

Evidence gives way after every other copy, the largest first, and only once the bucket's copy has been read back. The node logs a warning for each. It also stops fetching evidence that cannot fit, since each try emptied its cache.

To let all evidence give way would be simpler, but a convict could then push it out with junk uploads. So the smallest blobs stay, up to a sixteenth of the disk or 512 MiB.

## Test

`TestLargeEvidenceGivesWayLastOnAFullDisk` and `TestANodeStopsFetchingEvidenceThatCannotFit` in `internal/storage/blob` fail without the fix. The tester's script failed before and passes now. That of b2-known-28 still passes.

## Cost

Evidence that has given way on every node has only the bucket's copy until a node starts again. Each start downloads it again, even if it must give way again. Only the log tells of this, and `cluster status` does not.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
