# With five nodes, the advice for a node with no machine gave up the newest disk

Ids: break-storage3-3
State: fixed
Found by: an independent tester, who tried to break the fix of break-storage2-1, on c713481f

## How it showed

Four of five disks were old, node 4's was the newest, and node 5 had no machine. The nodes advised leaving a running node out of `--lost`. They were started with `--lost 2,3,4,5`, five seconds apart.
Nodes 1 to 3 went on without a confirmed batch that node 4 had. It showed in 3 runs of 3. With node 4 started first, the batch was kept.

## Cause

That list excuses the silence of every node but the one that is left out, and three are a majority. The advice gave no order.

## Fix

The nodes and docs/recovery.md now say to start that node last. The others must wait for it, so every disk is compared. The rule is unchanged: a node that is named and silent counts as lost.

## Test

`TestTheAdviceForANodeWithNoMachineKeepsTheNewestOfFiveDisks` fails on the old advice. The tester's script, which now follows the order that is advised, prints `the batch that one disk had is there`.

## Cost

None.

## Attempt to break it

An independent tester, on 657648a4, reran the script, which followed the new advice and kept the batch, and read the gate's rule. Nothing was found.
