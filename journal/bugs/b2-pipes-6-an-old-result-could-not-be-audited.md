# A result that 88c8937c had accepted could not be audited

Ids: b2-pipes-6
State: fixed
Found by: an independent test of the jail's fixes, on ee4360d7

## How it showed

88c8937c accepted the job of b2-pipes-1. After an upgrade, `audit` said "1 of 1 job not replayed".

## Cause

The replay met the deadlock of b2-pipes-1.

## Fix

That of b2-pipes-1. With the same flags the descriptor is duplicated, as in 88c8937c. A new end would wake threads when it is closed, which could change the order of turns.

## Test

`TestANamedPipeIsOpenedThroughADescriptorAfterItsWriterHasGone` in `internal/sandbox/jail/kernel` fails without the fix. The case that showed the bug passes.

## Cost

That of b2-pipes-1.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
