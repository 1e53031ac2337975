# From night 3 on, a namelist that was replaced by `mv` was ignored

Ids: b2-chains-3
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

The job edits `input.nml`. Before night 3 the lab moved a prepared one into its place. The old time step was used, with exit 0.

## Cause

Night 2 inherited the file, so its memo had no time for the lab's. The prepared file's own time was before that night.

## Fix

A later ctime leads to the refusal too. We thought of keeping the time and size in each memo, but two namelists from one archive can agree in both.

## Test

`TestANamelistThatIsMovedIntoPlaceIsNotIgnoredOnALaterNight`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A `chmod` of such a file, a new hard link to it or a copy of the folder is refused likewise, for one night. The refusal names up to 64 files at once.

## Attempt to break it

An independent tester: Its script was run again, and passes. A whole directory that is moved into place is still ignored (b2-again-11), and a chmod that changes nothing is refused (b2-again-8).
