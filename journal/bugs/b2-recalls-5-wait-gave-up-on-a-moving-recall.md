# `wait tue` said "blocked" while Monday's recall was running

Ids: b2-recalls-5
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

Monday ran in 48 legs, and one whose start had been freed was recalled. `wait tue` exited 3.

## Cause

Such a recall is stored as blocked while earlier legs compute its start again, and only that state was passed down.

## Fix

A recall counts as open while what it lacks is being computed again, for its own batch and for later ones.

## Test

`TestWhatIsBuiltOnALegWaitsWhileItsStartIsComputedAgain` in `internal/protocol/ledger` fails without the fix. The script that first showed the bug passes.

## Cost

A request reads the jobs of the blocked recalls. There are usually none.

## Attempt to break it

An independent tester: Ran the script that first showed it, which passes. Tried nothing else.
