# Two honest drifters run one job 64 times, and it is given up

Ids: checker5-2

State: open

Found by: the independent check of the promises, on 649606f

## How it showed

The only two owners online added in the same other order, and had passed the admission test. The referee refuted their delivery, and the job went to the same two again, though each had a `drift` verdict on it.
After 64 runs and 63 disputes it ended as unresolved. No output was wrong, and nobody was blamed. 00d50eb does the same, but [known-19's fix](known-19-drifting-alike.md) catches more such deliveries.

## Cause

By reading, a party is kept from a job only while it has a run under way or a root that stands. A drift verdict on that very job does not keep it away.

## Fix

None yet. One to try: give no worker a job on which it has a drift verdict, so that the job waits for a sound machine or a trusted replay. Until then, `retry` the job once other owners are online.

## Test

`check/bugs/checker5-2.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
