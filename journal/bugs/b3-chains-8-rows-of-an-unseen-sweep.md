# Moved rows swap their restarts after a sweep that the cluster does not have

Ids: b3-chains-8
State: open
Found by: reading, while the checks of rows were reworked

## How it showed

`submit --out mon` saved a sweep of a table with no column `name`. The table was sorted, and `exec --after mon` ran with no token. It exited 0.

## Cause

Only `exec` keeps a table's rows beside its outputs. For other nights the jobs are asked of the cluster, and if that has none, nothing is compared.

## Fix

None.

## Test

`TestKnownBugRowsThatMovedAfterASweepOnAnotherClusterSwapTheirRestarts`, in `cmd/twinstep`, is expected to fail.

## Cost

None.

## What else was tried or weighed

To refuse would stop the chains whose table has not moved. A job could carry the digests of its row, and a download could save them. That would also replace the guesses in `words.go`.
