# A worker that answers very slowly is given up, and its disputes get no verdict

Ids: b2-known-68
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

By reading. It is what [the fix for a backlog of disputes](checker-7-backlog-of-disputes-abandoned.md) left.

## Cause

A worker is sent 256 questions at a time, and has six timeouts for them.

## Fix

None.

## Test

None. The scenario `crash_in_disputes`, which showed the backlog, holds.

## Cost

None.

## What else was tried or weighed

Nothing since 88c8937c. The review judged it no bug, since a timeout must end. A fix of [known-56](b2-known-56-step-functions-liar-gets-a-range.md) would name the liar all the same.
