# After a row was corrected, `exec` waited for the member that it had replaced

Ids: b2-clients-6
State: fixed
Found by: an independent test of the clients, on 88c8937c

## How it showed

A typo made one member run for hours. The lab corrected the row and repeated the command, which saved nothing and submitted nothing.

## Cause

The repeat forgot the member, but waited for the whole of its batch.

## Fix

Before it waits for an earlier batch, it cancels the unended jobs of the members that have left it.

## Test

`TestARepeatCancelsTheJobOfARowThatWasCorrected`, in `cmd/twinstep`, fails without the fix. The tester's script passes.

## Cost

A member that is taken out and put back runs again, as it did before.

## What else was tried or weighed

The fix waited for a while, because its test timed out. The fault was in the test: its shell line began with `exec exec`, so no batch was ever submitted.

## Attempt to break it

An independent tester: Its script passes. Corrected 36 of 40 rows twice while no worker was online, and repeated an exec with a failed member before and after its batch was dropped. The outputs were right, and the next night ran.
