# An invitation that was closed while the clock was ahead admitted volunteers again

Ids: operator3-21
State: fixed
Found by: an independent tester of the operator's procedures, on b4129eec

## How it showed

The clock was an hour ahead at `token revoke --keep-volunteers`. Once it was right again, a new volunteer joined. It showed in 2 runs of 2.

## Cause

Closing set the expiry to the time of the entry.

## Fix

It sets the expiry to 1 ms after 1970, which has passed on any clock. `twinstep token` shows that as `closed`.

## Test

`TestAnInvitationThatWasClosedWhileTheClockWasAheadStaysClosed` fails without the fix. The tester's script prints `it admits nobody`.

## Cost

`expires_ms` no longer says when an invitation was closed. `twinstep history` does.

## Attempt to break it

An independent tester reran the script on 54ee2856, which passes. They found a twin in [a restore on such a clock](break-storage6-3-restore-on-a-fast-clock.md), which is fixed.
