# After an audit, two or all three nodes stopped

Ids: b2-bytes-1
State: fixed
Found by: an independent test of blobs, buckets and disks, on 88c8937c

## How it showed

A job whose input took half of a node's disk was audited. The next batch's records then did not fit.

## Cause

The node's own worker copied the input into its cache, past the ledger's reserve, and kept the copy.

## Fix

That worker reads the node's blobs where they are. Its traces, snapshots and packs ask the node's budget before each write. See [one budget of disk](../one-budget-of-disk.md).

## Test

`TestATrustedReplayMakesNoSecondCopyOfItsInput` in `internal/coordinator` fails without the fix, and depends on no race. `TestATraceGrowsOnlyWhileItsBudgetAllows` and `TestABlobOnTheSameDiskIsCheckedOnceAndNeverCopied` cover the parts. The script that showed the bug passed, once.

## Cost

The disk is measured for each 64 KiB of a replay's trace. That worker deletes a freed trace at once, and does not reuse its file.

## Attempt to break it

An independent tester: The original script passes, and audits ended with two of three nodes short of disk, and with the input damaged on two nodes after it had been read in place. A replay that the budget refuses everywhere is repeated with no cause in `status` (b2-inputs-9), and its tries evict a lab's upload (b2-inputs-10).
