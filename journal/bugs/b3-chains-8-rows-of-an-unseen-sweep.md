# Moved rows swap their restarts after a sweep that the cluster does not have

Ids: b3-chains-8
State: fixed
Found by: reading, while the checks of rows were reworked

## How it showed

`submit --out mon` saved a sweep of a table with no column `name`. The table was sorted, and `exec --after mon` ran with no token. It exited 0.

## Cause

Only `exec` keeps a table's rows beside its outputs. For other nights the jobs are asked of the cluster, and if that has none, nothing is compared.

## Fix

[A job carries the digests of its row](../carried-cells.md), and a download saves them.

## Test

`TestExecChecksTheRowsOfASweepWithNoCluster`, in `cmd/twinstep`, grew from a test that was expected to fail.

## Cost

About 20 bytes in the ledger for each cell that a job uses.

## What else was tried or weighed

To refuse would stop the chains whose table has not moved.
