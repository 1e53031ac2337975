# A script that searched a folder read outputs that an alarm had moved aside

Ids: b2-downloads-4
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

`find runs -name restart`, with no `--file`, found four members for two, and `report` said yes.

## Cause

Only `--file` left those folders out. A trial sent whatever it had read.

## Fix

A trial that has read a file below such a folder is refused, with the `--hide` or `--include` to type. A folder that an argument names is allowed.
To hide the folders unasked was not built: the job would then silently give another answer than the same script at home.

## Test

`TestATrialSendsNothingThatTwinstepKeepsBesideOutputsUnlessItIsNamed` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

A script that reads such a folder harmlessly, as `cp -r runs` does, needs one of those flags.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
