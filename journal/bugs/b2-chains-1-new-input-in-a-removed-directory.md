# Tonight's input was hidden if last night's job had removed its directory

Ids: b2-chains-1
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

The job archived `inbox`, and the lab wrote a new `inbox/obs`. Night 2 ran on its default and exited 0. The fix that made removals last had brought this in.

## Cause

Each name was judged alone. The file's removal was withdrawn, but not that of its directory, whose time had not changed.

## Fix

A directory counts as new if anything below it is. The lab's names in a removed directory are judged even if the record has no line for them, and the old ones stay hidden.

## Test

`TestANewInputIsFoundInADirectoryThatLastNightHasRemoved`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Each member lists the directories that it has removed. A `mkdir -p` of a directory that the lab still has leaves no trace, so it brings back no empty one.

## Attempt to break it

An independent tester: Its script was run again, and passes. A directory that was prepared earlier and is moved into place is still hidden (b2-again-5).
