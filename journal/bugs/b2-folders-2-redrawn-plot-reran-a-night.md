# A plot that was drawn again in an older night's folder ran a finished night again

Ids: b2-folders-2
State: fixed in part
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

No job read the plot. The repeat of Wednesday replaced that member's output.

## Cause

A job knows the size and time of each added file, so those are part of its start.

## Fix

The repeat is refused before anything runs or moves, as in b2-again-6. So is a repeat after such a file has been removed. Both should exit 0. A member that has no output yet still runs again, and so do all that have read the file. So does a member whose added link has gone, or whose older output has a new time. 88c8937c kept the outputs in each case, since its jobs knew nothing of older nights.

## Test

`TestAPlotThatIsDrawnAgainReplacesNoOutputOfAFinishedNight` and `TestAPlotThatIsRemovedReplacesNoOutputOfAFinishedNight`, in `cmd/twinstep`. The tester's script failed before, and meets the refusal.

## Cost

A lab that wants another run for such a file's size or time must move that night's folder away.

## What else was tried or weighed

To keep the outputs in silence was rejected on paper. Jobs do not report whose size they have asked for, so a stale output would pass with exit 0.

## Attempt to break it

An independent tester: Its script passes. With plots drawn after each night, new nights ran, and a repeat after a plot was drawn again was refused with its outputs kept, as the entry says.
