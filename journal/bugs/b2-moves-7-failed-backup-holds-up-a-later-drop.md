# After a failed backup, the next drop freed nothing for 15 minutes, however much later it came

Ids: b2-moves-7
State: fixed. No release has it
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

A backup failed on a full target. Three hours later by the node's clock, `drop` exited 0, and the output stayed on the disk. 88c8937c deletes it at once.

## Cause

A node trusts no other's clock, so it must itself have seen a pin unchanged for 15 minutes. It first looked when it had a blob to delete.

## Fix

The loop that tends pins looks every second.

## Test

`TestAPinRunsOutThoughNoBlobHasWaitedForIt` in `internal/coordinator/blobsync`. It failed before the fix.

## Cost

One more read of the pins each second. An expired pin stays in the ledger until the next backup, so until then a restarted node still deletes nothing for 15 minutes.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Read the change and ran only the script again. It passes.
