# Deleting a night that had been tidied ran a finished night again in full

Ids: b2-last-2
State: fixed
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed

The lab deleted night 1's history before night 3, later all of `n1`, and repeated night 3. Every member ran again.

## Cause

That of b2-last-1.

## Fix

That of b2-last-1.

## Test

`TestArchivingAnOlderNightChangesNothingForOneThatHasRun`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

That of b2-last-1.

## What else was tried or weighed

See b2-last-1.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
