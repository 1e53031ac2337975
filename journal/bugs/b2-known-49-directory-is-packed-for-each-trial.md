# `exec` packs a large directory again for each trial

Ids: b2-known-49
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

`exec` on an input of 50 GB [read 437 GB in 17 minutes](../pieces.md), and had submitted nothing.

## Cause

Each trial and check packed its inputs afresh. Since 8706ad58 they share the pack of a large file, but not of a directory.

## Fix

None for a directory. The case of the file has not been timed again.

## Test

`TestKnownBugALargeDirectoryIsPackedForEachTrial`, in `internal/storage/spool`, is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to remember a directory's pack as a file's is.
