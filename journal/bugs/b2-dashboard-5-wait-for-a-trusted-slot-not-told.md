# A running batch did not say that its lost runs waited

Ids: b2-dashboard-5
State: fixed
Found by: an independent test of the dashboard in a browser, on 88c8937c

## How it showed

For 70 s there was no notice, while 13 jobs waited for a trusted slot.

## Cause

`Waits` counted those jobs only if no other job lacked a run, or nothing ran.

## Fix

It tells of them whenever it has no other reason. The page heads that "Part of this batch is waiting" if some jobs run, and shows commands as code.

## Test

`TestABatchThatStillRunsSaysThatItsLostRunsWait` in `internal/protocol/schedule`.

## Cost

`status` reads the queue of replays once for each running batch.

## Attempt to break it

An independent tester: With a party gone, the batch's page said why it waits. The case with other jobs still running was not made.
