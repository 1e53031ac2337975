# After the drop of an heir of a lost wrong output, every backup was incomplete

Ids: b2-mends-4
State: fixed. The fix of b2-diaries-2 had caused it, and no release has it
Found by: an independent attempt to break the latest fixes, on c3b59405

## How it showed

Monday's output had an alarm, and so had Tuesday, which was built on it. The only copy rotted. After `drop tue`, each backup exited 1.

## Cause

That fix took a dropped batch to use nothing. It knew of that cost, and guessed it to be short. But a drop keeps inputs for a day or more.

## Fix

`IsOnlyWrongOutput` asks whether each job has really given its blob up.

## Test

`TestAWrongOutputIsStillNeededByAJobThatHasUploadedTheSameBytes` now drops both batches. That part failed before the fix.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
