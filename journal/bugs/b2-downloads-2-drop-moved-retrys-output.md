# After a drop, `results --out` moved aside the last copy of a retry's output

Ids: b2-downloads-2
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

A job had an alarm, and its retry was saved in the same folder. Both batches were dropped. `results mon --out` moved the right output into `.stale-*`, and invited the lab to remove it.

## Cause

The fix of b2-clients-10 went by the job's name alone.

## Fix

If the folder's record describes what is there, its batch decides. Otherwise the thing is moved only if it is exactly the output that has the alarm.

## Test

`TestAfterADropOnlyTheOutputThatHasTheAlarmIsMovedAside` in `client` failed before the fix. The script that first showed the bug passes.

## Cost

A wrong output that the lab has edited stays in place after a drop. The command still exits 3, and tells of the alarm.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
