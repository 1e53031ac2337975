# A night of two colluders never ended

Ids: b2-flaky-30
State: fixed
Found by: a run of CI, on ad7baa09

## How it showed

`TestAnAuditWaitsForTheOutputOfARecallsReplay` waited 180 s in vain for its first batch, once.

## Cause

The test was wrong. It needed both of its colluders' jobs to be accepted. But one delivery in 16 has a random stretch re-run, and the lie is in one of 781.
So one job in 12,500 is refuted. The colluders are the only parties and the referee is drained, so that job waits for other machines, as it should.

It did not come again in 5,508 runs of that batch. A build that always samples the stretch with the lie hangs in the same line every time. That CI's run kept no record of its jobs, so this is the only cause that we know of, and is not proven for that run.
[b2-flaky-43](b2-flaky-43-a-sample-refutes-the-colluders.md) saw it happen with shorter jobs, and lists the tests that it can still stop.

## Fix

The test submits three jobs, and goes on with two that are accepted. It asserts what it did. Two refuted jobs would still stop it, once in 50 million runs.

## Test

The test itself. With the sample forced on each job in turn, it passed 24 times of 24. Without the fix that it guards, it failed 10 times of 10.

## Cost

One more job of a tenth of a second.

## What else was tried or weighed

- The trusted share and the referee's standing in for absent parties were suspected first. The share is 0 by default, and a drained referee stands in for nobody.
- No step is safe from the sample, and a test cannot choose the ledger's chance.
