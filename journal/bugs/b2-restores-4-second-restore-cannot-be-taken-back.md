# A second restore cannot be taken back to a first that has not written

Ids: b2-restores-4
State: open
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

Restore Monday's backup and look at it, try Tuesday's, and go back to Monday's directory. The node waits: "the cluster has confirmed writes that are on no disk". Seen with one and three nodes, with and without a bucket.

## Cause

An unused restore has no note of its own, only `Chosen` in the note before it. `ruled` (internal/storage/replica/book.go:151) overwrites that with the second restore's history, and `weighNotes` (note.go) then says that the data is elsewhere.

## Fix

None yet.

## Test

`check/bugs/open/restores/4-second-restore-cannot-be-taken-back.sh`.

## Cost

None.

## What else was tried or weighed

Nothing was tried, for lack of time. A note could keep every choice since the last write, and not only the latest.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
