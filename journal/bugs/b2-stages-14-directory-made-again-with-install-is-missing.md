# A directory that the lab makes again with `install -d -m 750` is missing

Ids: b2-stages-14
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer (minor). A sibling of chains-1b that its argument does not cover: this changes the directory's mode and ctime. A file that was so handled is refused.

## Cause

`ageOf` (ensemble/athome.go) looks at the ctime only if `!labs.IsDir()`.

## Fix

A removed directory with a new ctime and an old time is refused, as a file is.

## Test

`TestARemovedDirectoryThatTheLabHasInstalledAgainIsNotIgnored`, in `cmd/twinstep`, failed without the change.

## Cost

So is one that has only had a `chmod -R`.

## What else was tried or weighed

Nothing.
