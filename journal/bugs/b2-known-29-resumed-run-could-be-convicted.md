# An honest run that resumed from a checkpoint could be convicted in its absence

Ids: b2-known-29
State: open; no case is known
Found by: a review of the problems that were known at 88c8937c

## How it showed

Only by [reading](../silent-liars.md). It has never been seen.

## Cause

If the jail failed to save some state, a worker that had resumed could differ from both the referee and the trusted replay. An absent worker cannot decline to sign.

## Fix

None.

## Test

None. A test needs a state that the jail fails to save, and we know of none.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed that a worker signs the steps at which it resumed, and that the referee restores there too before it names anybody. That changes a format.
