# Some stalls were never explained

Ids: b2-known-51
State: open
Found by: a review of the known issues

## How it showed

Several tests had stood still for minutes, and left nothing to say why.

## Cause

Not known.

## Fix

None. The leader now searches the open jobs every 30 s. It logs an error for one that twice in a row has no run, owes no answer, and is in no line for a worker. The simulator, the coordinator's tests and `local.Cluster.Check` fail on that.
No simulated night or test has shown such a job so far.

## Test

`TestAJobThatIsInNoLineIsReportedOnce` in `internal/protocol/schedule` shows that the search finds one. No test shows the stalls.

## Cost

One pass over the open jobs every 30 s, which was not timed.

## What else was tried or weighed

A job that is in a line and never served is not logged, since that is also how a job waits for a machine. `status` gives its reason.
