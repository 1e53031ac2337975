# Urgent large jobs reached their deadline with no run, while small ones passed

Ids: b2-stress-3
State: fixed in part
Found by: an independent stress test of the scheduler, on 88c8937c

## How it showed

Over 100 jobs of a lower priority were accepted meanwhile.

## Cause

A job that did not fit just then was skipped, and a small one took the room that had come free.

## Fix

One worker of each party keeps what comes free for the job ([fit](../fit.md)).

**Still open:** the room is gathered anew for each job. If one slow party makes all checks, each large job of equal priority waits until that has cleared a disk of the small jobs' traces. The batch moves, but misses the simulator's bound.

## Test

`TestSmallJobsDoNotStarveALargeOne` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs. `TestKnownBugLargeJobsCrawlBehindOneSlowChecker` shows the rest.

## Cost

Slots stand idle on a worker while it gathers room. If that is in vain, it ends after a minute and two runs, and the batch rests for a time that doubles.

## What else was tried or weighed

The first fix passed 100 seeds of the uneven night, and failed 9 of 600. A worker took small checks the moment that it was idle, so no draw ever found it free. One that could only check never had the room to stage, so it was never admitted. A reservation ran out while traces were still going. `TestEveryJobWithRoomEndsBesideAStream` keeps five of those seeds.

## Attempt to break it

An independent tester: Its script passes. A night whose jobs share a large input counts as larger than an urgent job, and still starves it (b2-rooms-3).
