# A model that searched its folder could not run if a directory there was unreadable

Ids: b2-images-11
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

With `lost+found` in the folder, every job that called `glob` failed for a listing "which its trial never did". The advised `--include` failed too.

## Cause

The trial was given the error, and nothing recorded it.

## Fix

A directory has the mark `Unreadable`, as a file has since b2-images-1. `--include` passes over it, and the comparison's copy cannot be listed either.

## Test

`TestASearchPassesOverADirectoryThatTheLabMayNotList` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

The trial opens each directory that it meets.

## Attempt to break it

An independent tester: As an ordinary user, find passed over an unreadable lost+found on two nights. Nothing was found.
