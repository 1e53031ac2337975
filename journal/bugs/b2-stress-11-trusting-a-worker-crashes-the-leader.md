# `workers trust` during a batch could crash the leader

Ids: b2-stress-11
State: fixed
Found by: an independent test of the scheduler and the workers, on 88c8937c

## How it showed

The leader died with a nil pointer, after 655 to 1,413 calls.

## Cause

The scheduler pauses to let entries be applied. A worker that was trusted in such a pause belonged to the referee from then on, and that has no record as a party.

## Fix

Both places that read a served worker's party after a pause ask `recordOfParty`, and give that worker no new job in this plan.

## Test

`TestEveryBatchEndsThoughWorkersChangeTheirPartyInTheSchedulersPauses` in `internal/protocol/schedule` trusts, drains and moves workers in the pauses. It panicked at the first place, and with that mended, at the second. With both mended, 3,000 seeds passed. CI plays 100.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes, with 22,206 calls. No other race was tried.
