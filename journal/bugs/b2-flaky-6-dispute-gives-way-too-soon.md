# A lost message could cost a worker its dispute

Ids: b2-flaky-6
State: fixed
Found by: `drill storm` in a run of CI, on 97c3b3ca. No release had it.

## How it showed

With 5% of messages lost, one of 1,068 disputes was abandoned after 1.7 s, though its late side was answering. That side was named in a second dispute.

## Cause

By reading, the fix of b2-known-83 broke off a refuted, late side's dispute as soon as a third root stood. That is needless if one more run agrees with the opponent, since that run can meet the third root.

## Fix

The dispute gives way only once two standing runs differ from the opponent.

## Test

`TestALateSideKeepsItsDisputeUntilOneMoreRunHasNotHelped` failed first. The drill is unchanged.

## Cost

One more run in such a job.

## What else was tried or weighed

The job could wait for the late side's timeout, and never give way. We began that, but a silent liar would then hold the job up, which the test of b2-known-83 forbids.
