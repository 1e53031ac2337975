# A later night counted one link for a file that had two

Ids: b3-wrong-4, the rest of b2-known-63b
State: fixed
Found by: the work on b2-known-63b

## How it showed

Night 1 ran `ln restart latest`. Night 2 added to `restart`, and `stat -c %h` said 1 until it had replaced `latest`.

## Cause

The other name became outdated, and lost the file's id.

## Fix

`stat` counts the outdated names, and gives them the file's inode.

## Test

The case `count` of `TestAHardLinkIsOneFileInTheNextNightOrTheJobFails`, in `cmd/twinstep`, failed without the fix.

## Cost

One more look-up in each `stat` of a job's file.

## Attempt to break it

An independent tester found the counts right for three names. But once one name was outdated, each `stat` of any file went through all, and 8,000 files took over 120 s in place of 30. Now only a `stat` of that file does.
