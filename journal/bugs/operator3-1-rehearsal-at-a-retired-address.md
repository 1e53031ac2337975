# A rehearsal on a retired node's machine confirmed the lab's submissions

Ids: operator3-1
State: fixed, since [a restore says what it is](../restore-says-what-it-is.md). What follows describes f12b5150.
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Node 1 of three had moved, and a restore was rehearsed on its old machine. A lab that still had its token from before the move sent about a third of its batches there, with exit 0. It showed in 3 runs of 3.

## Cause

The command line had learnt the new addresses, but used a remembered list only if it was longer than the token's. Python learnt none.

## Fix

Both now remember a list of the same length too, in one file, and no longer dial an address that the cluster has left. They learn it only if most addresses are unchanged, so that a rehearsal which does answer draws no later calls.

**The second fix** is for the Go client and workers, which still dialled every address of their token. Both now leave one out once a node has served them and listed the cluster without it (`identity.Follow`).
That list must have most of the addresses that they believed, and the one at which they reached that node. So a rehearsal cannot draw their calls, and a tunnel that has just worked is kept.

## What is left

A caller who has not reached the cluster since the move, or missed the moves of most of its nodes, still dials the old address. A rehearsal there is, byte for byte, a real restore on that machine, which must serve the old tokens. So no fix is possible for that caller.
The Go client keeps nothing between runs, so its first call may still go there. A Go program must store `Addresses` itself, or refresh its token. A worker also tries its token's addresses after each start.
That is on purpose: it is how a worker finds a cluster that really was restored there.

A node that had not yet been restarted with the new files still listed the old address: see [leads6-3](leads6-3-old-list-from-a-node.md).

## Test

`TestAnAddressThatTheClusterHasLeftIsNoLongerDialled`, and `Moves` in Python, fail without the fix. The tester's script prints `the cluster has all 30`.
`TestAnAddressThatTheClusterHasLeftConfirmsNoWrite` in `client`, and `TestAWorkerStaysAwayFromAnAddressThatTheClusterHasLeft`, fail without the second fix.
On real processes, a node moved, a rehearsal took its address, and the real nodes were down for 15 s. All 6 running workers went over to the rehearsal before the second fix, and none after it. The Go client was not tried that way.
`TestKnownBugARehearsalAtARetiredAddress...` shows what is left.

## Cost

A token that differs from the cluster's list in a minority of its addresses, as for a tunnel to one node, dialled the cluster's address for that node, until [a later fix](leads6-3-old-list-from-a-node.md).
A running worker or Go client that has heard of a move no longer finds a cluster that comes back at the old address alone. Restart it.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. They tried nothing else.

The second fix: on 649606fe, an independent tester moved a node, rehearsed at its old address, and stopped the real cluster for 20 s. Both workers stayed away, and worked on afterwards, also once the node had moved back.
Without the fix both went to the rehearsal, and the real batch did not end within 30 s. Four moves under load lost nothing. The Go client was run only through the command line.
