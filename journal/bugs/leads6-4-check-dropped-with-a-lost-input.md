# A check that was dropped with a lost input left no trace in the report

Ids: leads6-4

State: fixed

Found by: an independent tester of the protocol, by [reading](../runs/tester-break-blame.md)

## How it showed

In a test of the ledger, a root had its checker drawn. The job was cancelled and its input was lost, in either order. The job closed, and `report` said that the same worker's accepted result could be used.

## Cause

Nobody can run a check without the input, so the job closes. But that root may be a lost gamble, which would have recalled its worker's other results. Only a check that the leader gave up was noted.

## Fix

Such a job is marked as given up too. So `report` says `check-first`, and asks for an audit of that worker's results in the batch. As for any check that is given up, `wait` does not wait for it.
To keep the job open instead would hang `wait` for ever if the lab no longer has the input. The job itself is unresolved, so nothing of it is accepted.

## Test

`TestAWorkerWhoseCheckEndedWithALostInputHasItsResultsAudited` in `internal/protocol/ledger` fails without the fix.

## Cost

An audit, if the lab follows the advice.

## Attempt to break it

An independent tester read the change and each use of the mark. It is set only as a job that has ended with no root closes, so it can end no other job. Random entries reached the new branch, and stopped no node. It was not tried on real processes. Nothing was found.
