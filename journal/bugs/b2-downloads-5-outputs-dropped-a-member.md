# `outputs` dropped a member with no warning

Ids: b2-downloads-5
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

An audit after an upgrade gave another output for one member. Python's `outputs` yielded the others, and neither warned nor raised.

## Cause

The fix of b2-known-11 added an answer, `Unrepeated`, and left it out of `IsSound`, which means accepted and with no alarm.

## Fix

`IsSound` has it, so the output is yielded as recalled, with a warning. A warning alone would have kept it from the lab, though it is often right: the new jail adds `.twinstep-folder` to an output with a link or an unusual mode.
To have the ledger pass over that file was not built. It has only the listing's digest, and a second digest would have to be part of the commitment.

## Test

`TestOutputsYieldsOneWhoseReplayHasDifferedAsRecalled` in `client` failed before the fix. The script that first showed the bug passes.

## Cost

`outputs` can yield a wrong output with that warning, as for any recall.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
