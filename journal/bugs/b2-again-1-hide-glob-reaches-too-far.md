# `--hide '*.csv'` hid forcing outside the folder

Ids: b2-again-1
State: fixed
Found by: an independent attempt to break the second fixes of nights, inputs and downloads, on 39b84d5f

## How it showed

A member ran on its default, with exit 0, though `--include` named its file.

## Cause

The fix of b2-inputs-1 applied a glob to every file of the lab's.

## Fix

It holds below the folder, and below the directories that its links lead to.

## Test

`private.txtar` in `cmd/twinstep` failed first.

## Cost

A file in a linked directory is not hidden if the command names only its real path, and never follows the link.

## Attempt to break it

An independent tester: Its script was run again, and passes. A file behind a link to the folder's parent was sent, though it fits the glob (b2-last-5).
