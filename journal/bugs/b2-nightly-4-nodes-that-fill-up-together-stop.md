# Nodes whose disks filled up together stopped together

Ids: b2-nightly-4
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4

## How it showed

Three nodes had equal disks with room for a few more outputs, and many workers delivered at once. Two or all three stopped with "the disk is full", and stopped again when they were started. So nobody could cancel or drop a batch.

## Cause

An output needs only a majority. Each node took other ones until it was full, and then had no room for those that the ledger named on the word of the other two.
A node stops for that, on the assumption that its disk is the odd one.

## Fix

It first asks the others, and stops only if all are up and none is short of room. Otherwise it goes on, and keeps trying. Each blob is still on a majority.
A node says that it is short from its first hopeless try, and stops only at a later one. So two cannot both hear that the other has room.

## Test

`TestANodeWithNoRoomStaysWhileAnotherHasNoneOrIsDown` failed first, and the find's script passes.

## Cost

One request to each peer for each try that does not fit. A node that stays cannot serve the blobs that it lacks, so callers go to another.

## What else was tried or weighed

- Never stopping for a blob. That is simpler, but operators are promised that a node with a small disk stops and says why.
- Accepting an output only once every node has it. One small disk would then hold up the night.
