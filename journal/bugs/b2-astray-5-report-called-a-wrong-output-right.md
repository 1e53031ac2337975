# While later legs were replayed, `report` said that a wrong output was right

Ids: b2-astray-5
State: fixed for that sentence
Found by: an independent test of the fixes to legs and late roots, on 3220693e

## How it showed

Colluders forged the first of six legs. Until the alarm, `report` said that one run "went wrong on the way, but its output is right".

## Cause

It counted a refuted leg with no alarm as harmless. Since the fix of b2-known-31, the alarm comes later.

## Fix

A job is counted neither as harmless nor as confirmed while any of its legs is recalled.

## Test

`TestTheLastLegDecidesWhetherAFalseOneGetsAnAlarm` in `internal/protocol/ledger` reads the report.

## Cost

None.

## What else was tried or weighed

Not changed: the number of recalls counts legs, and `job` calls a leg confirmed once it has been replayed, even from another state.
