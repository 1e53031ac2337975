# The auditor let off a false alarm on any job with files

Ids: b2-K73
State: fixed
Found by: a review of changed tests

## How it showed

It did not show. `checkAlarm` would have passed a false alarm, or a refuted true result, on any job with input files. Copies excused an alarm too.

## Cause

A true run inherits its source's alarm. The check allowed for that without asking whether a source had one.

## Fix

The auditor remembers which jobs have had an alarm. A true result may have one only if a source has, and may never be refuted.

## Test

`TestOnlyAnAlarmOnASourceExcusesOneOnATrueResult` in `internal/testbed/ledgertest`. It was not run against the old check.
The tests of the ledger, the scheduler and the simulator pass under the stricter one.

## Cost

None to the product.

## What else was tried or weighed

Reading the source from the store would fail once it is dropped. Going by name has a gap: a batch that reuses a dropped one's name inherits its excuse.
