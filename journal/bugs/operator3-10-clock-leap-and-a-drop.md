# Five seconds of a wrong clock let a drop shield wrong outputs

Ids: operator3-10

State: fixed

Found by: an independent tester of the operator's tools, on 00d50eb

## How it showed

Colluders got night 1 wrong, night 2 was built on it, and night 1 was dropped. The node then ran for five seconds with its wall clock two days ahead. One colluder was convicted a minute later.
Nothing could be run again, so night 2 got no alarm, and `wait` exited 0.

## Cause

The day for which a drop keeps the inputs was counted on the wall clock. Recalls go by the cluster's clock. An outage of a day did the same, and a drop also ignored a backlog that had yet to reach its batch.

## Fix

The day must pass on both clocks, and no backlog may still reach the batch. The leader now logs its clock once an hour even when idle, or else an idle cluster would never free those inputs.

## Test

`TestAWrongWallClockDeletesNoInputThatARecallMayNeed`, `TestADropWaitsForABacklogThatMayReachItsBatch` and `TestAnIdleClustersClockGoesOnSoThatADropEnds` fail without the fix.
[Tests that let a day pass](../runs/changed-tests-drops.md) now move both clocks. The tester's script now passes.

## Cost

Inputs stay up to an hour longer, and longer still by the time of any outage. A blocked backlog keeps the inputs of the dropped batches that it may reach, until it moves or its worker is reinstated.
An idle cluster logs one entry an hour. A batch has a new field.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script: all four wrong outputs got alarms. It did not wait a day for a drop to end.
By reading, an idle cluster whose leader changes more often than hourly logs no time, which only keeps inputs for longer.
