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

At first only the advice changed, to start the node that is left out last. That was no fix: any other order still lost the batch, and three nodes with `--lost 2,3` had the same flaw.

`--lost` said two things at once: give up what no disk has, and do not wait for these nodes. Now a list that names a majority, of which one is running with data, says only the first. The nodes wait for
every silent one, in whatever order they start, unless it is also named in the new flag `--no-machine`. A list of nodes that are all empty or silent means what it did.

## Test

`TestNoOrderOfStartsGivesUpTheNewestDiskWhileANodeHasNoMachine`. Under the old rule, the first nodes go on alone. In the tester's script, with the order that lost the batch, the nodes now wait.
A copy of it that follows the new advice keeps the batch in that order.

## Cost

One flag. An operator who names an old disk and a dead machine, and so a majority, must add it. The nodes say so.

## Attempt to break it

An independent tester, on 657648a4, reran the script, which followed the new advice and kept the batch, and read the gate's rule. Nothing was found.

The second fix: an independent tester read it, and reran the mended script on 196fde08, which passes. `--lost 1,2` on three nodes with two empty disks still needs no other flag. They found no fault.
