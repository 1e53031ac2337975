# With a bucket, one restart of a restored cluster ended the way back

Ids: b2-moves-1
State: fixed
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

A restored cluster served only reads, and was restarted once. The old directories, which should have taken the restore back, then waited for ever, and were called old. 88c8937c does the same.

## Cause

At the restart, the restored cluster's own note came back from the bucket. With that beside the old history's note, `book.covers` said no, and the old note was waived though nothing had changed.

## Fix

While nothing has changed, a book covers a history if all its other notes allow that one, whether or not it has a note of its own.

## Test

`TestTheBucketsNoteOfARestoreThatHasChangedNothingLeavesTheWayBack` in `internal/storage/replica`. It failed before the fix.

## Cost

Old nodes that start by themselves can now take back a restarted restore too, as long as it has served only reads. The known issues have that case.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: The script passes. On three nodes with a bucket, a restore was killed and restarted three times, taken back, and made again with a restart. The way back worked, no write was lost, and the losing ledger confirmed nothing.
