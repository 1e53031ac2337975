# The restore of a 7d183a9 backup could not be taken back

Ids: b2-operator-4
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

The restored node answered only `status`. On their old directories, the nodes then exited 2.

## Cause

That manifest does not count commands, so every command in the backup passed for a new write.

## Fix

`restore` counts the commands in the ledger itself.

## Test

The tester's script passes. It needs that release's binary, so there is no other test.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. A restore with a bucket could also be taken back, but its list then misled the next restore (b2-rollbacks-3).
