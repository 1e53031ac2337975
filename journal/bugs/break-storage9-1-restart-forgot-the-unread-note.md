# Old images that had started without the bucket served for good after a restart

Ids: break-storage9-1, a twin of known-44
State: fixed
Found by: an independent tester of the fixes to restores and notes

## How it showed

Old images of whole machines started while the bucket was down, and confirmed 20 writes. They were stopped, the bucket came back, and they were started again, as after a correction of its credentials.
They went on serving without a confirmed batch, on one node and on three. With no restart, or with one write, they were caught.

## Cause

[The third fix of known-44](known-44-notes-off-the-disk.md) checked the mark in the bucket's note only if the same process had failed to read it. A later start compares only the positions in the log, and by then the old log had passed the note.

## Fix

Before a leader first replaces its history's note, it always checks the mark that it found there, as it would a caller's. A start with `--lost` for a majority does not, if it could read the note.

## Test

`check/bugs/fixed/old-images-while-bucket-is-down.sh` fails without the fix, also with `NODES=3`.
Its author also took sound clusters with a bucket, of one node and three, through six kills under load, two `--lost` on old images, a restore and growth, with a restart after each. No node stopped.

## Cost

None that was seen. Such nodes serve for about a second before they stop.

## Attempt to break it

An independent tester, on 7528288e, reran the script, which passes, and tried to make the check stop a sound cluster with a bucket. No node stopped.

- One node and three had `--lost` twice on the same old images, were killed at once, and were started without it. That was repeated with the bucket's earlier note put back.
- One node was restarted beside a rehearsal at another address that shared its bucket, and grew to three. Those were restored twice from one backup, and killed after each.
- On three nodes, two leaders in turn were killed after each `--lost`, the growth and the last restore.

There was no load but single writes. An upgrade, five nodes and a start from a survivor were not tried.
