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

An independent tester reran the script on 15eefc36, which passes. They restored a lone node four times in a row on a fast clock: with only the node's list, with only the user's, from a backup that had the invitation closed, and with both lists.
Each time, a closed and an expired invitation admitted nobody, and an open one admitted a volunteer.
