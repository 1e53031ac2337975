# A slip in `cluster nodes` that was taken back stopped a sound node

Ids: operator3-13
State: open
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

The operator put a new address in node 2's place, took that back, and then moved the lost node 3. When that started, node 2 exited as if it had moved, and the cluster served nothing. It showed in 3 runs of 3.

## Cause

Each call raises the node's number of moves, and a node goes by that number alone.

## Fix

None yet. The command cannot lower the number, since the files may have been used in between. A node cannot take the higher number while it runs, since another machine may have voted in its place.
One to try: let a claim name its address, and let a node that has the same address start again and pass the gate with the higher number. By reading, that would not do: with its old file the node cannot reach the new node 3, and would wait at the gate. It would have to keep its seat until a machine has really started with the higher number. Until then, start node 2 with its new file. Nothing is lost.

## Test

`check/bugs/operator3-13.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

Not yet made.
