# A job that gathered a large ensemble stopped the node

Ids: b2-bytes-2
State: fixed
Found by: an independent test of blobs, buckets and disks, on 88c8937c

## How it showed

The gathered files exceeded the free disk while another batch ran.

## Cause

Temporary packs were plain files, which ignored the reserve. A write of the ledger in the moment when the disk was full was fatal.

## Fix

Every spool of a node asks its budget before each write. The submission gets `unavailable`, and the node runs on. See [one budget of disk](../one-budget-of-disk.md).

## Test

`TestATemporaryPackAsksForRoomFirst` in `internal/coordinator/blobsync`, and `TestTemporaryFilesAndReplaysLeaveTheLedgersReserve` in `internal/storage/blob`. The script that showed the bug passes.

## Cost

The disk is measured for each write of a temporary pack.

## Attempt to break it

An independent tester: The original script passes. By the code a gathering can evict uploads as in b2-inputs-10, but that was not run.
