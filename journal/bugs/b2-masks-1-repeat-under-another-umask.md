# A member that is added under another umask fails its comparison

Ids: b2-masks-1
State: open
Found by: an independent attempt to break the fix of K16, on 55583882

## How it showed

A repeated `exec` added a member under another umask. The model showed its umask, and `exec` exited 1 with "cannot tell why".

## Cause

The fix of K16. The job keeps the first batch's umask, and the native run has the new one (`ensemble/session.go`).

## Fix

Not built.

## Test

None yet.

## Cost

None yet.
