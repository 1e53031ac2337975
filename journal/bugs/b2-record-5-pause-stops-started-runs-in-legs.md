# `pause` stopped a started job at the end of its leg

Ids: b2-record-5
State: fixed
Found by: an independent record of clients' calls under faults, on 88c8937c

## How it showed

The only job of a paused batch stood still beside idle workers, though the help says that started jobs run to their end.

## Cause

Each leg is a new record with no attempts, so it counted as a job that had not started. The scheduler had a second copy of that rule.

## Fix

Only a first leg is held back, and the scheduler asks the ledger.

## Test

`TestAPauseLetsAStartedJobRunAllItsLegs` in `internal/testbed/sim` failed first. The tester's script passes.

## Cost

A pause no longer frees the workers of jobs in legs, as it never did those of other jobs.

## What else was tried or weighed

The stop was intended, and the help could have said so. But no document promised it, and a job should not behave otherwise for having legs.
