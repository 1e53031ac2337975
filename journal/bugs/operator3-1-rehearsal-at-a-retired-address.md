# A rehearsal on a retired node's machine confirmed the lab's submissions

Ids: operator3-1
State: fixed for the command line and Python, once they have heard of the move; open for other callers
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Node 1 of three had moved, and a restore was rehearsed on its old machine. A lab that still had its token from before the move sent about a third of its batches there, with exit 0. It showed in 3 runs of 3.

## Cause

The command line had learnt the new addresses, but used a remembered list only if it was longer than the token's. Python learnt none.

## Fix

Both now remember a list of the same length too, in one file, and no longer dial an address that the cluster has left. They learn it only if most addresses are unchanged, so that a rehearsal which does answer draws no later calls.

## What is left

A caller who has not reached the cluster since the move, or missed the moves of most of its nodes, still dials the old address. A rehearsal there is, byte for byte, a real restore on that machine, which must serve the old tokens. So no fix is possible for that caller.
The Go client dials what its token lists, and keeps nothing between runs. A Go program must store `Addresses` itself, or refresh its token. Workers also go on dialling their token's addresses.

## Test

`TestAnAddressThatTheClusterHasLeftIsNoLongerDialled`, and `Moves` in Python, fail without the fix. The tester's script prints `the cluster has all 30`.
`TestKnownBugARehearsalAtARetiredAddress...` shows what is left.

## Cost

A token that differs from the cluster's list in a minority of its addresses, as for a tunnel to one node, now dials the cluster's address for that node.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. They tried nothing else.
