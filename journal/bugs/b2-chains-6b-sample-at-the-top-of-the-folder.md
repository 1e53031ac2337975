# A gathering job at the top of its folder reads its trial's sample

Ids: b2-chains-6b
State: a limit: [the argument](../wrong-results.md)
Found by: our own test, after the fix of b2-chains-6

## How it showed

The script ran `cat *.nc`, the gathered files were `sst_*.nc`, and the trial had read `sample.nc`. `submit` did not refuse that.

## Cause

At the top of the folder, [the check](b2-chains-6-gathering-with-no-name.md) guesses no wider pattern than the gathered name, since `sst_*.nc` beside `grid.nc` is usual.

## Fix

None is in the product.

## Test

`TestKnownBugAGatheringAtTheTopOfTheFolderIncludesASampleOfAnotherName`, in `cmd/twinstep`, is expected to fail.

## Cost

None.

## What else was tried or weighed

9c76a1d3 mends part of it, but [refuses some right jobs](../runs/fixes-that-wait.md).
