# A test's cancel raced the job that it cancelled

Ids: b2-flaky-31
State: fixed
Found by: a reading of the new tests for races

## How it showed

It was not seen to fail by itself. With a pause of 8 s before its cancel, `TestAnAlarmFollowsAnOutputThatWasSavedAloneOrInAnIncompleteFolder` found no incomplete folder.

## Cause

The test was wrong. It submitted two short jobs to workers that were online, and cancelled one with the next command. A job that has been accepted by then stays accepted.

## Fix

The workers are drained from before the submission until after the cancel. The checks are as they were.

## Test

The test itself, which now passes with that pause.

## Cost

Four more commands in the test.

## What else was tried or weighed

A second job that never ends would also do, but the test goes on to retry that job.
