# A backup that lacked a job's input exited 0, and replaced the good one

Ids: b2-diaries-2
State: fixed. The fix of b2-nightly-4 had caused it, and no release has it
Found by: an independent record of clients' calls under faults, on f22bbd51. An earlier reading had given it as a lead

## How it showed

The lab gave a saved output of Monday's to a job of Tuesday's, as its input. Monday got an alarm, and a bit flipped in the only copy. `backup` exited 0, and replaced the file that had the blob.

## Cause

A backup does without a lost output that has an alarm. It asked only about the jobs that had given those bytes, and not about others that name them.

## Fix

`IsOnlyWrongOutput` also needs every use of the blob to be by those jobs, or by their heirs with an alarm.

## Test

`TestAWrongOutputIsStillNeededByAJobThatHasUploadedTheSameBytes` in `internal/protocol/ledger`. It failed before the fix.

## Cost

None. The first version took a dropped batch to use nothing, which caused b2-mends-4.

## What else was tried or weighed

To count only the producers is shorter, but then any chain of nights would bring b2-nightly-4 back.

## Attempt to break it

An independent tester: The script passes, and backups do without a wrong output whose heirs are paused, cancelled or gathering. After a drop of one heir every backup is incomplete, which is new (b2-mends-4).
