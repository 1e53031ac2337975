# An added file that the lab had filled since was read as empty

Ids: b2-folders-1
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

The lab put an empty `params` into Monday's folders, and filled it after Tuesday. Wednesday read nothing, and exited 0.

## Cause

A file that is no output counted only while it had the time in the record. Otherwise the record stood, and an empty file needs no contents.

## Fix

A name that the memo lists as the lab's own addition is taken as it is now.

## Test

`TestAnAddedFileOfAnOlderNightIsReadAsItIsNow`, in `cmd/twinstep`. The tester's script failed before, and passes.

## Cost

A change to such a file now changes the start of later nights. See b2-folders-2.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. An added file was changed and later removed over six nights, each repeated, and every night saw it as it was.
