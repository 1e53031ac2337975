# A repeated night replaced a right output with one from the model's default

Ids: b2-again-12
State: fixed
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

Night 3 had read night 1's `grid`. The lab compressed that, and repeated the finished command. It then had the result without a grid, with exit 0.

## Cause

The removal changed the members' starts, which are part of the command's identity.

## Fix

The memo keeps the names that were gone when the night was submitted. If another has gone since, the repeat is refused before anything runs or moves, and says how to carry on or to run again.

## Test

`TestTidyingAnOlderNightReplacesNoOutputOfAFinishedOne`, in `cmd/twinstep`, failed without the fix.

## Cost

A lab that removes an older `STOP` so as to run a night again must also move that night's folder away.

## Attempt to break it

An independent tester: Its script was run again, and passes. Archiving a night from which STOP had been removed brought it back, and a repeat replaced the right output with exit 0 (b2-last-1).
