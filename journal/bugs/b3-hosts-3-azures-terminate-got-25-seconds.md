# A worker used 25 s of Azure's notice of 5 to 15 minutes

Ids: b3-hosts-3
State: fixed
Found by: a reading of Azure's documents

## How it showed

After a Terminate event, a worker gave up runs that it had the time to finish.

## Cause

Each cloud had one bound on its notice, which guards against a wrong clock. Azure's was that of Preempt.

## Fix

The bound belongs to the event. Terminate has 15 minutes.

## Test

Two more rows of `TestEachCloudsNoticeIsHeardAndNothingElse`, which failed before.

## Cost

A machine whose clock is minutes behind can now overrate a Terminate's notice by that much.

## What else was tried or weighed

A bound of 5 minutes is safe with any clock, but wastes up to two thirds of the notice.
