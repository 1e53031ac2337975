# Nodes whose disks filled up together could stop together

Ids: b2-leads-3
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4, as a lead

## How it showed

Only in a test of the package. The lead was that three nodes with equal disks, and many deliveries at once, could all stop, so that nobody could drop a batch.
Its script did not bring that about on real processes: in six tries before the fix a majority kept running, as in six after it.

## Cause

An output needs only a majority. Each node can take other ones until it is full, and then has no room for those that the ledger names on the word of the other two.
A node stops for that, on the assumption that its disk is the odd one.

## Fix

It first asks the others, and stops only if all are up and none is short of room. Otherwise it goes on, and keeps trying. Each blob is still on a majority.
A node says that it is short from its first hopeless try, and stops only at a later one. So two cannot both hear that the other has room.

## Test

`TestANodeWithNoRoomStaysWhileAnotherHasNoneOrIsDown` failed first: two of three nodes stopped.

## Cost

One request to each peer for each try that does not fit. A node that stays cannot serve the blobs that it lacks, so callers go to another.

## What else was tried or weighed

- Never stopping for a blob. That is simpler, but operators are promised that a node with a small disk stops and says why.
- Accepting an output only once every node has it. One small disk would then hold up the night.

## Attempt to break it

An independent tester: Filled one node's disk while another was down. It stayed, small jobs and a backup went through, and it stopped once the other was back.
