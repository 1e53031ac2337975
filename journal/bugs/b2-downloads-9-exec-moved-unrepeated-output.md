# `exec` moved aside the lab's copy of an output whose replay had differed

Ids: b2-downloads-9
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

After an upgrade and an audit, a repeated `exec` exited 3, and the copy was in `.stale-*`.

## Cause

That of b2-downloads-5.

## Fix

The same. By reading, any download also moved such a copy aside if the lab had added or removed a file, and then withheld the output. It now saves a fresh copy in that place, unless the record says that another batch had the name.

## Test

`TestExecKeepsItsCopyOfAnOutputWhoseReplayHasDiffered` in `cmd/twinstep/internal/ensemble` and `TestAChangedCopyOfAnOutputWhoseReplayHasDifferedIsReplaced` in `client` failed before the fix. The script that first showed the bug passes.

## Cost

Where no record speaks of it, another night's output under that name is replaced by the doubted one, as on 88c8937c. The command exits 3.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
