# With an image, an `--include` of 4,000 files failed

Ids: b2-chains-9
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

The comparison exited 1 with "argument list too long", and blamed user namespaces.

## Cause

The keeper got every bound path in one argument, which Linux limits to 128 KiB.

## Fix

It reads them from a file.

## Test

`TestAJobInAnImageMayIncludeMorePathsThanFitInAnArgument`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
