# With a bucket, inputs of 10 MB could not be submitted, though inputs of 17 MB could

Ids: b2-bytes-7
State: fixed
Found by: an independent test of blobs, buckets and disks, on 88c8937c

## How it showed

45 members had an input of 10 MB each, and the node had 200 MiB. Each try failed with "the disk is full".

## Cause

To check an upload of under 16 MiB, the node fetched a copy. That could not make way for a minute, since the ledger did not name it yet.

## Fix

An upload of any size is read where it lies in the bucket, until the ledger names it. The digest that leaves out a directory's times is read in the same way. It used to fetch even a large pack.

## Test

`TestASmallUploadIsCheckedWithNoCopyOnTheNode` in `internal/storage/blob/direct` fails without the fix. The script that showed the bug passes.

## Cost

An input of 1 to 16 MiB takes a few requests to check, and is fetched again if the referee needs it.

## Attempt to break it

An independent tester: The original script passes. No other input was tried.
