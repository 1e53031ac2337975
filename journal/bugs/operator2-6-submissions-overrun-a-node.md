# Four large submissions took a node of 2 GB to 3.9 GB

Ids: operator2-6
State: fixed
Found by: an independent tester of the operator's tools, at ace4183

## How it showed

Two tokens of one lab each sent two submissions of 110 MiB at once, within every documented bound. Four valid batches of a million jobs took the node to 2.8 GB.

## Cause

A message was charged once it had been decoded, and the remedy was to close its connection. That frees nothing that its handler holds. The four turns
for submissions did not depend on the node's memory.

## Fix

A submission's items are counted while it is still encoded. If it is large, it waits until those that are being handled leave room for it, in three eighths of the node's memory. One alone
always has room, and small ones never wait. The turn begins when the whole body has arrived, so a slow sender holds up nobody.

## Test

`TestLargeMessagesAreDecodedInTurnAndSmallOnesAtOnce` fails with the wait taken out. It tests the rule, and only the tester's script tests a whole node. That now peaks at 1,526 MiB.

## Cost

On a small node, large submissions are handled one after another. Each is read once more, to count it.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which peaked at 1,529 MiB. Four valid batches of a million jobs at once peaked at 1,584 MiB, and all were confirmed. So were four of half
that size, when the node was stopped and started while they were handled. But [four retries overran the node](break-storage2-4-retries-overrun-a-node.md).
By reading, a large submission keeps one of the four turns while it waits, so four of them still hold up a small one. Another tester [tried that, `program add` and `audit`](../runs/tester-break-storage3.md), and none overran the node.
