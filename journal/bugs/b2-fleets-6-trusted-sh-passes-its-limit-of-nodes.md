# `trusted.sh` holds more nodes than its limit

Ids: b2-fleets-6
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P204 ("at most 10").
Trigger: a small debt that outlasts `TRUSTED_LINGER`. The script drains its busy worker, the debt stands still, and it rents another. With a limit of 1 and a linger of seconds, it held up to three.
Cause: the limit applies to `$live`, which leaves out drained workers. Those keep their nodes for the rest of their runs, and then for their idle time.
Repeats: 3 of 3. With no drain it passes.

## Fix

Every job of the script counts against the limit, drained or not. A drained worker is not reinstated, since it may have been drained for losing its trust.

## Test

`TestNodesAreRentedOnlyWhileAllAreFullAndTheLimitAllows` in `deploy/slurm` fails without the fix. The find's script passes on a real Slurm.

## Cost

At the limit, owed work waits until a drained worker has left.

## Attempt to break it

An independent tester: The script passes on a real Slurm, and with a limit of one no second node is asked for beside a drained worker. But trusted.sh trusts a refuted worker again if it loses its trust before the next look, or if the script is restarted (b2-folders-6).
