# Two nodes left a replay to each other for ever

Ids: b2-leads-4
State: fixed. The fix of b2-record-4 had caused it, and no release has it
Found by: an independent reading of that fix

## How it showed

Only in a test of the scheduler. Each of two nodes had once been held up, and each had later lost a replay of one job. Both were idle, and the job never got its replay.

## Cause

A node that has ever been held up leaves a job that it has had to a stand-in. The other node counted as one, though it left the job by the same rule.

## Fix

Workers are put in order by their record on the job, and one leaves it only to a stand-in whose record is better (`passesUp`). So the best always takes it.

## Test

`TestTwoNodesThatWereHeldUpOnceDoNotLeaveAJobToEachOther` in `internal/protocol/schedule`. It failed before the fix.

## Cost

None was measured.

## What else was tried or weighed

To forget that a node was held up, once it has rested, would send the job back into an outage that lasts longer than the rest.

The first version counted only workers that were new to the job as stand-ins. A replay could then stay on a node that was held up, though another could make it.
And a trusted worker that was gainsaid (b2-astray-4) got the job back as soon as the other had lost one run of it, which its test showed.
