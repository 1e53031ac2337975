# Two marked machines had a wrong output accepted through an heir

Ids: b2-hints-3
State: fixed
Found by: an independent test of hints and drift marks, on 88c8937c

## How it showed

Two machines were marked for good. The checker took the same wrong step as the first, and got SIGTERM. A sound heir ended its run. The job had no replay, `wait` exited 0, and `report` said `yes`.

## Cause

`AllMarked` read only the mark of the heir.

## Fix

A root is marked if any machine behind it is. This is [the fix of a lead](b2-steps-1-leavers-drift-mark-ignored.md) that had been shown only in the ledger's tests.

## Test

`TestALeaversDriftMarkCountsForItsHeir` in `internal/protocol/ledger`.

## Cost

A few more replays in a fleet that drifts.

## Attempt to break it

An independent tester: Its script passes. No other input was run against this rule.
