# A quarantine and a reinstatement gave up a drifter's recalls

Ids: b2-known-12
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

By reading. Colluders can feign a drift, and an operator who followed the manual then gave up the recalls that would have found their wrong outputs.

## Cause

We had kept that way out so that one drift could not hold up a chain of nights.

## Fix

It is deleted. The block on a dropped result is a bug of its own, b2-known-10.

Some searches still stop at a number of legs or at a day: those of a party's other machines, of a drift in the first stretch, and of a worker whose program proves to be the cause. None of them follows a finding that this machine was wrong in mid-run by its own doing. That always reaches every leg. To count runs there would move the bound and not remove it, so it was not done.

## Test

`TestNoReinstatementGivesUpADriftersBacklog` in `internal/protocol/ledger` fails without the fix.

## Cost

A drift in mid-run always costs one more run of each result of that machine whose inputs are kept.

## Attempt to break it

An independent tester: Not reached on real processes, since it needs over 4,096 results. The code that gave up the backlog is gone, and the changed test is stricter.

An independent tester: A worker with 4,400 results drifted in mid-run on real processes, and all were run again after a quarantine and reinstatement of it or of its owner, and after vouch, cancel, revoke and remove. An upgrade also took up the backlog that 88c8937c had given up, and that of a silent liar.
