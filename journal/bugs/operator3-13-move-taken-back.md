# A slip in `cluster nodes` that was taken back stopped a sound node

Ids: operator3-13
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

The operator put a new address in node 2's place, took that back, and then moved the lost node 3. When that started, node 2 exited as if it had moved, and the cluster served nothing. It showed in 3 runs of 3.

## Cause

Each call raises the node's number of moves, and a node goes by that number alone.

## Fix

The command cannot lower the number, since the files may have been used in between. A node cannot take the higher number while it runs, since another machine may have voted in its place.
Nor would it do to let it start again with the higher number: by reading, with its old file it could not reach the new node 3, and would wait at the gate.

So a node now keeps its seat until a machine has really started with the higher number. What one node's configuration says of another's moves is no longer stored and passed on as a claim. Safety never rested on that,
but on the new machine's own claim, which the others have before it passes the gate.

A node with the new files cannot call the old machine of a node that has really moved, and must not follow it. So each request names the caller's address, and a caller with a lower number *and* another address is refused and stops, as before.

## Test

`TestAMoveThatWasTakenBackUnseatsNobody` fails without the fix. `TestANodeWithTheNewFilesStopsTheOldMachineBeforeTheNewOneStarts` holds what must stay. `check/bugs/fixed/address-in-wrong-place.sh` prints `the cluster goes on serving`.

## Cost

Two fields between nodes. A node that has old files learns again after each start that it should [withhold its list](leads6-3-old-list-from-a-node.md), until the moved node has started.

## Attempt to break it

An independent tester reran the script on ee0e61e6, which passes. Shortly before that commit, under writes, they took a slip back, gave the other two nodes the new files, and restarted node 2 with its old one.
They then moved node 3 while its old machine ran, moved it back, and grew to five. No sound node stopped, and all 39 writes were there.
