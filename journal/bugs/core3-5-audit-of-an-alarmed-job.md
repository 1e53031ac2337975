# An audit never ended if its job inherited an alarm and was wrong itself

Ids: core3-5

State: fixed

Found by: an independent tester of the protocol, on 00d50ebd

## How it showed

An audit of `tue` waited for a trusted worker when `mon`, on which it was built, got its alarms. The replay then refuted the root of `tue`. The recall stayed open with an idle pool, `wait` never returned, and `retry` was refused.

## Cause

Only a doubted job is asked for the output that ends such a recall, and a job with an alarm was never doubted.

## Fix

A job whose audit is open can be doubted, even with an alarm.

## Test

`TestAnAuditEndsIfItsJobInheritsAnAlarmAndIsWrongItself` in `internal/protocol/ledger` fails without the fix, with `recall open, ALARM`. The tester's script prints `ok`.

## Cost

None.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script, which passes. By reading, the recall of a lost output ends with an inherited alarm, so it has no such twin.
