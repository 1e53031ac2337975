# A restore took back the revocation of a volunteer whose invitation was revoked too

Ids: operator4-9
State: fixed
Found by: an independent tester of the operator's procedures, on 50c21cca

## How it showed

An invitation was revoked, and a backup was made. One of its volunteers was then revoked for good. After a restore, a new invitation brought that volunteer's token back. It showed in 2 runs of 2.

## Cause

The restore left out a token that was already refused. But this one was refused only for its invitation, which another invitation lifts.

## Fix

It goes by the token's own mark.

## Test

`TestARestoreRevokesAVolunteerAgainThoughItsInvitationIsRevokedToo` fails without the fix. The tester's script prints `it stays revoked`.

## Cost

None that was seen.

## Attempt to break it

An independent tester reran the script shortly before ee0e61e6, with those of operator2-3 and operator3-5. All pass. They ran no case of their own.

Another, on 977e5f3b, made the backup before the invitation, or before the volunteer came, or restored twice. The token stayed revoked. A volunteer whose invitation alone was revoked, before the backup or after it, could still come back.
