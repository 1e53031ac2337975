# A member's clock ran backwards along a chain

Ids: b2-tables-16
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

The 40th member of one stage was the second of the next, and so began earlier. Restarts that were named by the date sorted wrongly.

## Cause

The n-th job begins n seconds after its batch, whatever it is built on.

## Fix

The coordinator moves a batch's second just so far that each job begins after those that it is built on. That holds for every client.

## Test

`TestAJobsClockBeginsAfterThatOfTheJobThatItGoesOnFrom`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Such a batch's clocks can be hours ahead, as those of a large batch are. Only beginnings are ordered, since the coordinator does not know a job's last reading. An `exec` with no token has a new cluster each night, and is not covered.

## What else was tried or weighed

To begin after the last second of the earlier batch would add 11 hours with each stage of 40,000 jobs.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
