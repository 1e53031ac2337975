# `exec` deleted the user's own files in `/tmp`

Ids: b2-guards-8
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

A script made `/tmp/anna/run1`. While `exec` compared it with a native run, the user saved files in `/tmp/anna`. `exec` deleted them, and exited 0.

## Cause

Only the name at the top of `/tmp` was noted, and all below it was removed.

## Fix

Each path that the run makes is noted, and followed through renames. Only those are removed, and a directory only if it is empty. A file that the run has removed is forgotten, since another may take its name.

## Test

`TestOnlyWhatTheRunOutsideHasMadeIsRemovedAfterIt` in `cmd/twinstep/internal/outside` fails without the fix. The tester's script passes.

## Cost

A socket that the run leaves in `/tmp` stays, with its directory, since `bind` is not watched.

## Attempt to break it

An independent tester: A script edited, moved, linked and removed files in a new folder of /tmp, while the user put a file and an empty folder there. Only hers were left.
