# A large audit kept a convict's backlog from being recalled

Ids: core3-7

State: fixed

Found by: an independent tester of the protocol, on 00d50ebd

## How it showed

An audit of 4,600 jobs waited for slow trusted workers. A machine that had vouched for 4,600 other results was convicted. The first 4,096 were recalled, and the rest never were. `wait` hung with the fleet idle.

## Cause

A backlog waits until fewer than 4,096 recalls are pending. That counted audits, which only trusted workers can end.

## Fix

Jobs that are only audited are not counted. Audits have a limit of their own. They still count as other work, so a backlog that yields to that can wait for its hour.

## Test

`TestALargeAuditHoldsUpNoBacklog` in `internal/protocol/ledger` fails without the fix. The tester's script prints `ok`.

## Cost

While a backlog is due, the leader reads past the audits each time that it counts. `PendingRecall` has a new field.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script, which passes. Another kind of recall held up backlogs in the same way: [break-ledger4-3](break-ledger4-3-held-drops-stop-backlogs.md).
