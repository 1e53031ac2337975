# A file that is dated after April 2262 goes back 584 years

Ids: b2-mutes-1
State: open
Found by: an independent test of the jail and of silent liars, on aa810495

## How it showed

A script dated each restart by its model year. `ls -t` picked 2050 in place of 2300, and `exec` exited 0.

## Cause

`setTime` (internal/sandbox/jail/kernel/filetimes.go) turns seconds into 64 bits of nanoseconds, with no check.

## Fix

Not built. The least is to fail the job by name. But that would refuse a job that only unpacks such a date, and never reads it.

## Test

`TestKnownBugADateAfter2262Wraps` in `cmd/twinstep`.

## Cost

None yet.
