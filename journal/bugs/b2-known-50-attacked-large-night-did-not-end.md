# The simulator's attacked large night had never run to its end

Ids: b2-known-50
State: no hang at a tenth of the size
Found by: earlier runs of the simulator

## How it showed

It was stopped after 2.5 h, and a tenth of it was stopped twice.

## Cause

The simulator is slow. At a tenth of the size there is no hang.

## Fix

None was needed for that size. The full size has still not been run to its end.

## Test

`go test ./internal/testbed/sim -run Targets/large-attacked -targets -full -shrink 10` passed on ec0364e9, in 861 s. All 10,000 jobs ended after 15 h 43 min of simulated time, which is 1.89 times the ideal. None was unresolved. Colluders had 17 wrong outputs accepted, and each got an alarm. There was no false alarm.

## Cost

None.
