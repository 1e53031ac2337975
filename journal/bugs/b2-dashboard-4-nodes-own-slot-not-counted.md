# "Trusted: 0 busy", while the node's own slot held the batch up

Ids: b2-dashboard-4
State: fixed
Found by: an independent test of the dashboard in a browser, on 88c8937c

## How it showed

The fleet's page and `status` showed no busy trusted slot while 13 jobs waited for one.

## Cause

`CountSlots` skipped the nodes' own workers.

## Fix

Such a slot counts while it is busy. "Worst first" now puts suspected workers above the others, too.

## Test

`TestANodesOwnBusySlotIsCounted` in `internal/protocol/timeline`.

## Cost

None.

## What else was tried or weighed

Counting it while idle would suggest that a cluster has trusted workers when it has none.

## Attempt to break it

An independent tester: While the node's own slot finished a lost run, status said 1 busy. Once it was idle, the fleet's page said 0.
