# One node on an old image makes workers exit, though the other two serve

Ids: b2-fleets-9
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P179 ("a mixed cluster does no harm"), P16.
Trigger: after an upgrade, one node's machine is put back to its image, binary and all. It only waits, but each enrolled worker that dials it exits 1, and tells its owner to install another version: 4 to 6 of 12 at a restart. Only systemd would start them again.
Cause: `checkNode` (internal/worker/dialer.go) makes one node's version an `ErrRefused`, though that node serves nothing. A node of another cluster, in contrast, counts only if all are.
Repeats: 3 of 3. An old disk with the new binary passes.
A fix that nobody has built: exit only once every node that answers has another version, or one that is ready has.

## Test

`check/bugs/open/fleets/9-one-old-node-ends-the-workers.sh` is expected to fail.
