# A second restore cannot be taken back to a first that has not written

Ids: b2-restores-4
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

Restore Monday's backup and look at it, try Tuesday's, and go back to Monday's directory. The node waits: "the cluster has confirmed writes that are on no disk". Seen with one and three nodes, with and without a bucket.

## Cause

An unused restore has no note of its own, only `Chosen` in the note before it. `ruled` (internal/storage/replica/book.go:151) overwrites that with the second restore's history, and `weighNotes` (note.go) then says that the data is elsewhere.

## Fix

A note keeps every history that has been chosen since the last write. The first write in any of them ends the others, as before. A start with `--lost` for a majority keeps only its own.

## Test

`TestAnyRestoreSinceTheLastWriteMayRun` in `internal/storage/replica` failed first. The tester's script passes.

## Cost

A note grows by one name for each restore, until the next write.

## What else was tried or weighed

A list in the note would have changed its JSON, which earlier releases read. So the names share the old field.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
