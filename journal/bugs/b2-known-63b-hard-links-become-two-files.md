# A hard link is two files in the next night

Ids: b2-known-63b
State: open
Found by: our own test, after the fix of b2-known-63

## How it showed

Night 1 ran `ln restart latest`. Night 2 added a line to `restart`, and `latest` lacked it. `exec` exited 0.

## Cause

[The record of a folder](../the-folder-that-a-night-leaves.md) has symbolic links, but no hard ones.

## Fix

None.

## Test

`TestKnownBugHardLinksAreTwoFilesInTheNextNight`, in `cmd/twinstep`, is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing.
