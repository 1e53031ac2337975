# An older list got a new note beside it, and a restore then revived a token

Ids: b2-copies-2
State: fixed
Found by: an independent attempt to break the fixes of restores, on 4de5de28

## How it showed

The notes' folder was put back from yesterday's copy while the nodes ran. The next write brought the notes up to date, but not the lists. Lists that were cut to no bytes did the same.

## Cause

Our fix of b2-restores-2 asked only whether the file exists.

## Fix

It compares the file with what the node wrote last.

## Test

`TestANoteIsNeverWrittenBesideAnOlderOrBlankFile` in `internal/storage/offdisk` failed first.

## Cost

The list is read once for each note.
