# After a move back, a node with the old files taught callers the address that was just left

Ids: break-storage8-4
State: harmless, since [a restore says what it is](../restore-says-what-it-is.md). What follows describes f12b5150.
Found by: an independent tester of the fixes to restores and blobs

## How it showed

Node 3 moved, and later moved back. Before it had started there, a caller with the new token took the address that it had just left. A write is lost only if a rehearsal runs there meanwhile.

## Cause

It is what is left of [leads6-3](leads6-3-old-list-from-a-node.md). The other nodes know the token's address as a retired one.

## Fix

None. The new token is byte for byte the one from before the first move, which must be corrected. Only a token of a new format, with the number of the move, could differ, and no earlier client would read that.

## Test

`check/bugs/node-moves-back.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
