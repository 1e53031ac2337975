# Dropped results that were held stopped every backlog, and one lab's suspension held none

Ids: break-ledger4-3

State: fixed

Found by: an independent tester of the ledger's fixes, on 707707ae, by reading and in tests of the ledger. It needs a day of the cluster's clock, so it was not shown on real processes

## How it showed

- Two owners with 4,100 dropped results in common were suspended. Another machine was then convicted in a recall. None of its results was recalled, so its lie could get no alarm until a proven colluder was reinstated.
- Two owners were suspended in one lab, for a native step function. Their dropped result in that very lab was not held.

## Cause

The fix of [operator3-11](operator3-11-day-old-drop.md) opens recalls that no run can end, and those counted toward the 4,096 at which backlogs wait. It also looked only at suspensions for all labs.

## Fix

Such recalls hold up only the backlogs of suspended owners and of volunteers. Those could add more of them, and every change in the fleet reads them all, so their number needs a bound. A suspension in the job's own lab counts too.

## Test

`TestDroppedResultsThatAreHeldKeepNoOtherConvictsLieFromItsAlarm` and `TestADroppedResultIsHeldIfItsOwnersAreSuspendedInItsOwnLab` in `internal/protocol/ledger` fail without the fix.

## Cost

`PendingRecall` has a new field. The suspended owners' own backlogs still wait, and meanwhile every batch that is built on another exits 3.

## Attempt to break it

An independent tester read the change on 649606fe. The random entries of [operator3-11](operator3-11-day-old-drop.md) stopped no node. The bound does not cover that bug's second fix, as its file now says.
