# A hint that did not fit stopped a node

Ids: b2-hints-9
State: fixed
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed

One job with 160 MB of memory and one line of output stopped a node that had 400 MB of disk.

## Cause

The ledger names a hint as it does any blob. A node stops if a named blob does not fit and no room is to come.

## Fix

While the ledger names any hint, room is still to come, so the node keeps trying.

## Test

`TestANodeWithNoRoomDoesNotStopWhileHintsAreKept` in `internal/coordinator/blobsync` failed first. The script that showed the bug passes.

## Cost

A node whose disk is really full of outputs stops only at a moment with no hints. Hints still take room for two hours after their jobs, which is b2-hints-2.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
