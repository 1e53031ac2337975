# `--hide 'obs_*.csv'` sent a file in a linked directory

Ids: b2-inputs-1
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

The folder had a link to a scratch disk, and workers read a matching file there.

## Cause

The glob held only below the folder's real path.

## Fix

It also holds in the directories that the folder's links lead to. A first version held everywhere, which was b2-again-1.

## Test

`private.txtar` in `cmd/twinstep` has the case, and failed first.

## Cost

The run outside the jail still sees a hidden file behind a link, so the comparison fails if the model reads it. Nothing is sent then, but the script that showed the bug cannot tell.

## Attempt to break it

An independent tester: Its script cannot tell, since the comparison fails. The glob now hides an included file outside the folder with exit 0, and an image's own data too (b2-again-1).
