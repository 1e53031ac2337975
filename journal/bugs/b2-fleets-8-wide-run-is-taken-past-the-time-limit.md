# A worker takes a run of several cores that cannot end within its time limit

Ids: b2-fleets-8
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P186, P203; docs/fleets.md, "takes no run that it is not expected to finish in time".
Trigger: a two-core job comes while one of a worker's two slots is in a long run. Both trials ran to their end, unlike in stress-8. It is granted at once, waits, and is cut off.
Cause: `hasTimeFor` (internal/protocol/schedule/timelimit.go) counts the run alone, and not `waitForSlots`.
Repeats: 3 of 3. With no first run it passes. In a first version, calibrated on busy cores, the run just ended in time.

## Fix

A grant needs time for the wait for slots and memory, and then for the run (`hasTimeBeside`). A worker that lacked the time only for that wait makes no trial of that batch's runs later in its life.

## Test

`TestAWideRunIsNotTakenIfItsWaitForSlotsLeavesTooLittleTime` in `internal/protocol/schedule` failed first. The find's script passes.

## Cost

A worker with a time limit gets a wide run one plan later, if that plan has just given its slots to others.

## What else was tried or weighed

The first form only added the wait. The rule that each party tries one run that is thought too long then granted it anyway: in the simulator during the wait, and on the real programs after it.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
