# A sample can refute the colluders whom a test needs accepted

Ids: b2-flaky-43
State: open
Found by: a search for the cause of [a night of two jobs that did not end](../runs/unexplained.md)

## How it showed

`TestAnAuditWaitsForTheOutputOfARecallsReplay` once waited 180 s in vain for its first batch. With a tenth of the steps, that part of it hung 4 times in 4,000 runs. At its own size it hung in none of 2,000.

## Cause

The product is right. One delivery in 16 has a random stretch re-run. In all four hangs that was the stretch with the lie, so the job was refuted, and waited for an honest worker that the test had not yet hired.

At the test's size that should happen once in about 6,000 runs, and in `TestNoRoleOfOneLabReachesAnotherLab` once in 12,000. Nothing shows that it caused the first hang, but no other cause came up.

## Fix

None. Any step of a lie can be drawn, and the draw is the log's own chance, which these tests cannot set.

## Test

None of its own.

## Cost

About one run of the package in 4,000 fails.

## What else was tried or weighed

- A spare job, as in the other tests of colluders. A refutation also has the accepted results recalled, so the audit's test would then no longer be in the case that it is about.
- More steps. They make it rarer, but on an overloaded machine the test has already run out of its three minutes once, under the race detector.
