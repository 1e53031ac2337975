# An exposed worker's next results were handed out unchecked

Ids: leads6-1

State: fixed

Found by: an independent tester of the protocol, by [reading](../runs/tester-break-blame.md)

## How it showed

In a test of the ledger, a colluder's check was refuted, and it put off its verdict. It then checked an accomplice's lie, which was accepted with no recall. In a second test it confirmed a lie that was being recalled. It was not run on real processes.

## Cause

An exposure reached only the results and runs that its worker had by then. Later ones were recalled at its verdict, or when its trace went, and a lab could have used them by then.

## Fix

While a worker has an exposed attempt with no verdict, each result that it vouches for is recalled in the entry that accepts it. A run that it is given in that time ends no recall.

## Test

`TestAResultIsRecalledIfItsCheckerIsExposedAndHasNoVerdictYet` and `TestAnExposedWorkerEndsNoRecallBeforeItsVerdict` in `internal/protocol/ledger` fail without the fix.

## Cost

Those results get one more run, even if the program turns out to be the cause. A recall that such a worker has run needs another party, or a trusted replay. Each grant and each acceptance reads the worker's attempts.

## Attempt to break it

An independent tester read the change, and found nothing. 4,000 seeds of random entries reached both new branches, and stopped no node. 400 new seeds of `NightOfFaults` pass on 3dc9a6f5.
On real processes, seven batches with pairs that lie, flip or are mute on some jobs all ended, and no honest owner was blamed. The bug's own case was not staged there.
