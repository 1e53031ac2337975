# A leader whose clock was behind changed a past period's accounts

Ids: core4-3
State: fixed
Found by: an independent tester of the core, on 50c21cca

## How it showed

`accounts --until END` gave an owner 5 jobs. The node restarted with its clock ten minutes behind, and accepted 5 more. The same command then gave 10, and the next period none, so a lab that had paid the first would never pay those five.

## Cause

A run was dated by the leader's wall clock alone. It had a twin, which the tester read and a test showed: a batch that was submitted under a fast clock was passed over in the period in which its runs were confirmed.

## Fix

When a lab or the operator reads a period that has ended, its end is logged first. Nothing is dated before that any more. A batch records its earliest date, and is passed over by that.

**Not built:** never to date below the latest entry. A quiet ledger has no entry after the period's end, and one entry under a fast clock would move all later runs into the future.

A period has ended when the cluster's own clocks say so. One that is read before then can still grow, as before. So can one that only owners have read.

## Test

`TestAWrongClockMovesNoRunIntoAPeriodThatWasReadAndLosesNone` in `internal/coordinator/api` fails without either part. The tester's script passes.

## Cost

One write to the log when a period with a later end is first read, even by a token that may only read. There is a new command, and the counters and a batch each have a new field.

## Attempt to break it

An independent tester, on 4066586b, ran the script again, which passed. It then read 45 periods, each up to the present second, while three nodes accepted 480 jobs and the leader was killed or paused twelve times.
Each period read the same at the end. Those nodes had one clock.
