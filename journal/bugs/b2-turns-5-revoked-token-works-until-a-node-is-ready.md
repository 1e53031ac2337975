# After `--lost`, a revoked token worked until the node with the list was ready

Ids: b2-turns-5
State: fixed
Found by: an independent attempt to break the latest fixes

## How it showed

Only node 2's notes still listed a revocation. Nodes 1 and 3 served before node 2 had caught up, and the revoked operator made a lasting token.

## Cause

Each node applied only its own list. The gate had the others', and only a restore used them.

## Fix

At a start with `--lost`, each node takes the lists of all that answer at the gate, and passes them on until it serves. It applies them all before it is ready.

## Test

`TestAnOverrideRecallsWhatEveryMachineHasKept` in `internal/storage/replica` uses a new method, so it was not run on the old code. The tester's script failed before, and passes.

## Cost

Reports carry the lists until a node serves.

## What else was tried or weighed

The nodes could wait for the one with the list, but it may never come back.

The lists of others are kept only in memory. If every node that has heard them dies before it is ready, they count again only once their machine starts with `--lost`.

## Attempt to break it

An independent tester: The script passes. In 33 losses of three of five machines, with or without one's notes, in random order and with a kill, the revoked token never worked.
