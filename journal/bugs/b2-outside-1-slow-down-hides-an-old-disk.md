# After 45 s of 503s, a node served an old ledger

Ids: b2-outside-1
State: fixed
Found by: an independent test of what the code assumes of S3, on 88c8937c

## How it showed

An old image started while the bucket listed its objects, but gave none. The node overwrote the note that proved it old, and took a revoked token for good.

## Cause

Two failed reads with a good listing between them were taken for a note that can never be read.

## Fix

Every failed read is an error, and is tried again. Only an object that has gone is passed over, and then the bucket is listed again for the one that replaced it. A list that is garbled no longer counts as an empty one.

## Test

`TestANoteThatCannotBeReadIsNeitherPassedOverNorReplaced` in `internal/coordinator/rollback`. The tester's script passes.

## Cost

The operator has to delete a note that the store will never give. `cluster status` names it.

## Attempt to break it

An independent tester: The original script passes. We also killed and paused the store under load, and started it 25 s after a reboot of all nodes, and the cluster came back by itself each time.
