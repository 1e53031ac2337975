# One node on an old image makes workers exit, though the other two serve

Ids: b2-fleets-9
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P179 ("a mixed cluster does no harm"), P16.
Trigger: after an upgrade, one node's machine is put back to its image, binary and all. It only waits, but each enrolled worker that dials it exits 1, and tells its owner to install another version: 4 to 6 of 12 at a restart. Only systemd would start them again.
Cause: `checkNode` (internal/worker/dialer.go) makes one node's version an `ErrRefused`, though that node serves nothing. A node of another cluster, in contrast, counts only if all are.
Repeats: 3 of 3. An old disk with the new binary passes.

## Fix

Another version ends a worker only if that node is ready, or if most nodes have one. Otherwise the worker goes on to the next node.

## Test

`TestAWorkerLeavesForAnotherVersionOnlyIfThatIsTheClusters` in `internal/worker` failed first. The find's script passes.

## Cost

One more request to a node of another version.

## What else was tried or weighed

Counting the nodes that answer would end workers while the other two restart. Readiness alone would leave a follower waiting for an upgraded cluster that waits for a worker.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
