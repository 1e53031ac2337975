# A retry's download named a folder that held an output with an alarm

Ids: b2-downloads-8
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

A member in `outputs.incomplete-*` got an alarm. `results mon-retry --out outputs` renamed that folder, with the member in it, and exited 0.

## Cause

It asked only about the retry's jobs.

## Fix

Before the folder is renamed, its own batch's outputs that have an alarm are moved aside, with a warning.

## Test

`TestAnAlarmFollowsAnOutputThatWasSavedAloneOrInAnIncompleteFolder` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

One more listing. The exit status still speaks only of the batch that was asked for.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
