# A replay that fitted on the disk was given back again and again

Ids: b2-inputs-9
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

An audit on a lone node with 600 MiB ended at 88c8937c, and now did not.

## Cause

The fix of b2-bytes-1 had replays leave all of the reserve, so that no trace could keep out a named blob and stop the node.

## Fix

Replays may use half of the reserve. A node does not stop for want of room while its own worker holds a trace.

## Test

`TestTemporaryFilesAndReplaysLeaveTheLedgersReserve` in `internal/storage/blob` has the one budget that is left.

## Cost

A replay that needs the other half still waits, and only the node's log says why.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
