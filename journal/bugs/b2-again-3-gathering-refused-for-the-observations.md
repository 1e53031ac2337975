# A gathering was refused because its script read the observations

Ids: b2-again-3
State: fixed
Found by: an independent test of the fixes to chains, inputs and downloads, on 39b84d5f

## How it showed

The name was `member_*/sst.nc`, and the trial had its sample by `--file`. The job was refused for `obs/sst.nc`.

## Cause

The fix of b2-chains-6 tries `*/sst.nc` if the program has no sample of the gathered name. One that `--file` gives is no part of the program.

## Fix

The wider pattern is not tried if the trial was given a file of the gathered name. The program already has the checksums of those, so no format has changed. Any other `--file` does not count.

## Test

`TestAGatheringWhoseTrialWasGivenItsSamplesMayReadObservations`, in `cmd/twinstep`, failed before the fix. The tester's script passes, and so does that of b2-chains-6.

## Cost

If the trial was given `member_0/sst.nc`, and a script over `*/sst.nc` has also read a forgotten `sample/sst.nc`, that file passes for the lab's own data. The job reads it, as the script would at home.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
