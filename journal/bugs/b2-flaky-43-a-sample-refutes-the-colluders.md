# A sample can refute the colluders whom a test needs accepted

Ids: b2-flaky-43
State: fixed in part
Found by: a search for the cause of [a night of two jobs that did not end](../runs/unexplained.md)

## How it showed

`TestAnAuditWaitsForTheOutputOfARecallsReplay` once waited 180 s in vain for its first batch. With a tenth of the steps, that part of it hung 4 times in 4,000 runs. At its own size it hung in none of 2,000.

## Cause

The product is right. One delivery in 16 has a random stretch re-run. In all four hangs that was the stretch with the lie, so the job was refuted, and waited for an honest worker that the test had not yet hired.

At the test's size that should happen to one job in 12,500, and it had two. Nothing shows that it caused the first hang, but no other cause came up.

## Fix

[b2-flaky-30](b2-flaky-30-sample-catches-the-colluders.md) is the same hang, found separately. It gave the audit's test a spare job.

Others still need one such job to be accepted: `TestNoRoleOfOneLabReachesAnotherLab`, `audit.txtar`, `recall.txtar`, the tests of alarms in Python and in the browser, and `colluders-exposed-in-another-lab.sh`.
Any step of a lie can be drawn, and the draw is the log's own chance, which they cannot set.

## Test

None of its own.

## Cost

By calculation, each of the first five fails once in 12,500 runs. The odds of the last were not worked out. Python's wait has no limit of its own.

## What else was tried or weighed

- A spare job was first rejected for the audit's test, since a refutation also has the accepted results recalled. But that test passed with the sample forced on each job. It would not do for the two `.txtar` scripts, which need a result that is not recalled.
- More steps. They make it rarer, but on an overloaded machine the test has already run out of its three minutes once, under the race detector.
