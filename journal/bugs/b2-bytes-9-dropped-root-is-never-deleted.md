# The environment of a dropped `exec --root` was never deleted

Ids: b2-bytes-9
State: fixed
Found by: an independent test of blobs, buckets and disks, on 88c8937c

## How it showed

A day after the drop the program had gone, and the pack of its root stayed for ever.

## Cause

Each job took a reference to the software. The drop had its own list of what to release, which lacked it.

## Fix

The drop releases the list that the submission named. An upgrade releases the references of jobs that were pruned before.

## Test

`TestAProgramsSoftwareStaysExactlyAsLongAsTheProgram` in `internal/protocol/ledger` fails without the fix. `TestAnUpgradeReleasesTheSoftwareOfEachPrunedJobOnce` runs the conversion twice. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: Two of three batches of `exec --root` were dropped. A day later the root that only one had used was gone, and the shared one was kept. The third batch could still be audited.
