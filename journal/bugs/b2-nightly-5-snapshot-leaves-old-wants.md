# After a snapshot, a node still wanted a blob that had been dropped

Ids: b2-nightly-5
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4

## How it showed

A node stopped because an output did not fit. The operator dropped that batch, and the cluster went on until the node needed a snapshot. Started again, the node went on trying to fetch that output.

## Cause

A node forgets a blob when it applies the entry that gives it up. A snapshot skips that entry, and only added wants.

## Fix

Loading a ledger also forgets each wanted blob that it does not name.

## Test

`TestANodeWantsOnlyWhatItsSnapshotNames` fails without the fix. The find's script passes.

## Cost

One read for each blob that is still to be fetched.

## What else was tried or weighed

Asking the ledger before each fetch. That is a read for every blob of a night, for what only a snapshot can cause.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
