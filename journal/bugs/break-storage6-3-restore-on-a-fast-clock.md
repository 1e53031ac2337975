# A restore on a clock that was ahead opened an invitation again

Ids: break-storage6-3
State: fixed
Found by: an independent tester of the fixes to restores, on 54ee2856

## How it showed

An invitation for 30 minutes was closed after a backup. That was restored on a machine whose clock was an hour ahead. Once the clock was right, a new volunteer joined. It showed in 2 runs of 2.

## Cause

A restore did not close again an invitation that had expired by its own clock. It is a twin of operator3-21.

## Fix

It asks no clock, and leaves out only an invitation that is closed already.

## Test

`TestARestoreClosesAnInvitationAgainEvenIfItsClockIsPastTheExpiry` fails without the fix. The tester's script prints `it admits nobody`.

## Cost

None that was seen.

## Attempt to break it

Not yet made.
