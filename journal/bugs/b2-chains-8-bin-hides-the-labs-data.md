# A `bin` in the image hid the lab's data beside it

Ids: b2-chains-8
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

The image had `/mnt/ocean/bin`, and the lab `/mnt/ocean/data/wind`. Members ran on their default, with exit 0.

## Cause

To keep two installations apart, the view left out the whole directory.

## Fix

It leaves out only `bin`, `lib`, `share`, `etc` and their likes there. The manual now has that rule.

## Test

`TestAnImagesProgramsHideTheLabsSoftwareButNotItsData`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A trial that reads one of the lab's other files there is refused until it is included or hidden.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
