# A page that one test left open failed a later one

Ids: b2-flaky-53
State: fixed
Found by: repeated runs of the dashboard's tests on an overloaded machine

## How it showed

In one run of two, "the fleet's page says who is missing" failed with "Failed to load resource: the server responded with a status of 404".

## Cause

The test of hostile names ends on the page of a batch that does not exist, and forgives the 404s so far. The page stayed open, and asked again every second.
The next test forgives those too. An answer that came between its end and the first navigation of the test after it was counted against that one.
That needs no overload: the chance is that gap's share of a second.

## Fix

The test leaves the page before it forgives.

The fleet's test also waits for another leader before it starts the killed one again. The chart is in the nodes' memory, so a node that succeeded itself would have none. That was not seen.

## Test

`dashboard.test.js`. With a pause of 1.5 s in that gap it failed in the same words before the change, and passes after it.

## Cost

None.

## What else was tried or weighed

The first guess was that a node answers 404 just after the failover.
