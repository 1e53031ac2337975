# A batch in timed legs was refused, though half of its jobs were sound

Ids: b2-inputs-7
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

It had 16 seeds times two settings, of which the first failed at once.

## Cause

The fix of b2-record-10 tried jobs at equal strides.

## Fix

It tries them in a shuffled order, which is the same at every try.

## Test

`TestTheJobsThatAreTimedDoNotFallInStepWithASweep` in `internal/coordinator/api` failed first.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
