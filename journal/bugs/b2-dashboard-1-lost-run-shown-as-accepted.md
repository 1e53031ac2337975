# A lost run was shown as "0 ms, accepted"

Ids: b2-dashboard-1
State: fixed
Found by: an independent test of the dashboard in a browser, on 88c8937c

## How it showed

After `kill -9` of a worker, `twinstep job` said "lost after step 458304, and finished by attempt 1157". The page never mentioned the loss, nor a missed deadline.

## Cause

The page had its own copy of the rule that words an attempt, and that had learned of neither heirs nor finishers. It also took all time that a worker had not claimed for time in its queue.

## Fix

The rule is `report.AttemptNote`, for the command and the page. The page's copy is deleted. A run with no claimed time is drawn from its grant to its end.

## Test

`internal/coordinator/dashboard/browser/dashboard.test.js`: "a lost run that another attempt has finished is shown as lost". The test of a failed job compares the page's note with the command's.

## Cost

None.

## Attempt to break it

An independent tester: After kill -9 of a worker, the page in Chromium shows the run as lost, with its step and its finisher, as the command does. A job in legs with a verdict still shows.
