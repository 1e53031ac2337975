# `timeline` said that a job had started late, though it was among the first

Ids: b5-schedule-2
State: fixed
Found by: a review of `timeline`

## How it showed

All jobs of a small batch started together, and each of the last ones "started late in the batch".

## Cause

That was the sentence for any job that nothing had held up. Its start was not looked at.

## Fix

In df590e34 it is said only of a job that started over a quarter of its own time after the first. Any other has the cause `JOB_CAUSE_RUNNING`.

## Test

`TestAJobThatStartedWithTheFirstIsNotSaidToHaveStartedLate`, which failed before.
