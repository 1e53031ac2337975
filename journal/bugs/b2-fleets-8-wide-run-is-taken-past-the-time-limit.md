# A worker takes a run of several cores that cannot end within its time limit

Ids: b2-fleets-8
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P186, P203; docs/fleets.md, "takes no run that it is not expected to finish in time".
Trigger: a two-core job comes while one of a worker's two slots is in a long run. Both trials ran to their end, unlike in stress-8. It is granted at once, waits, and is cut off.
Cause: `hasTimeFor` (internal/protocol/schedule/timelimit.go) counts the run alone, and not `waitForSlots`.
Repeats: 3 of 3. With no first run it passes. In a first version, calibrated on busy cores, the run just ended in time.
A fix that nobody has built: add the wait for slots and memory to the run.

## Test

`check/bugs/open/fleets/8-wide-run-is-taken-past-the-time-limit.sh` is expected to fail.
