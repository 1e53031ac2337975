# Two commands that had worked gave the model other arguments

Ids: b2-inputs-6
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

`${10,20}` no longer varied, and `m={{1, 2}}` lost a pair of braces.

## Cause

Two rules of the fix of b2-lab-3 were too wide.

## Fix

Numbers after a `$` vary again. Doubled braces round a near miss are left as they are.

## Test

`TestANearMissOfAPatternIsNotPassedOnAsText` in `internal/storage/batchfile` failed first.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
