# Large machines got no turn to stage while a small job of the batch was left

Ids: b2-rooms-1
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

The large job had no run until the small one ended. The large machines said "it is staging".

## Cause

Turns are counted among workers that fit the batch's smallest jobs alike, so the small machines held them all. With no turn there was no admission test.

## Fix

The same as for [b2-rooms-2](b2-rooms-2-busy-machine-keeps-the-only-turn.md).

## Test

`TestALargeMachineGetsATurnToStageBesideALongSmallJob` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

The large job starts a minute late, or several if many small machines are ahead in the line.

## What else was tried or weighed

Telling workers apart by the batch's largest jobs too would leave those of middle size, and busy machines.
