# The advised `--lost 1,2,3` gave up a batch that one disk still had

Ids: break-storage2-1
State: fixed
Found by: an independent tester, who tried to break the fix of known-44, on 8c6bdd84

## How it showed

All three disks were old, and node 3's was the newest. The nodes advised `--lost 1,2,3`, "to give up what is missing". They were started so, five seconds apart.
Nodes 1 and 2 went on without a confirmed batch. Node 3, which had it, exited, and said to empty its directory. It showed in 2 runs of 2. With node 3 started first, the batch was kept.

## Cause

`--lost` also excuses the silence of the nodes that it names. So the first two made a majority, and did not wait for the third.

## Fix

A list that names every node excuses no silence. The nodes wait for each other, and the longest log wins.

## Test

`TestNodesThatAllNameEachOtherAsLostWaitForTheNewestDisk`. Without the fix: `they have gone on without the newest disk`. The tester's script prints `the batch that one disk had is there`.

## Cost

If a node has no machine, the operator must [name it in `--no-machine`](break-storage3-3-advice-for-five-nodes.md). The nodes say so.

## Attempt to break it

An independent tester, on c713481f, reran the script, which passed. Three nodes also kept the newest disk when one was empty, one was killed while it waited, and one had the list as `3,2,1,1`.
So did two with `--lost 2,3`, when the third had no machine. All then ran without the flag. But [with five nodes, the new advice lost the newest disk](break-storage3-3-advice-for-five-nodes.md).
