# A job stays parked, though its lost input is submitted again

Ids: b2-known-43
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

The input was a directory, and the copy had the same bytes with other times.

## Cause

Only a copy with the same times makes the same pack. This is what [an earlier fix](clients-15-same-bytes-other-times.md#what-is-left) left.

## Fix

None.

## Test

`TestKnownBugALostDirectoryIsBroughtBackByACopyWithOtherTimes`, in `internal/coordinator`, is expected to fail. The scenario `lost_directory` shows it on real processes.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to keep the directory's times in the ledger, at 8 bytes a name.
