# The draws of one command share one line

With 1,000 parties, the draws took 13% of the leader. For each job, the plan and then every node's `Apply` listed all the weights and laid them end to end.

| option | |
| --- | --- |
| Keep the weights in a tree in the ledger | Not built. The order is the leader's ranking, which is new in each command, so the tree would be built again anyway. |
| **Lay the line once for each command, with the sum of the weights before each party** (26ffa6b9) | Chosen. |

A job's line differs from the shared one by a few parties: the one whose root is checked, and those that have failed the job. So it is a short list of stretches of the shared line, and a lot is found by binary search.

| parties | before | after |
| --- | --- | --- |
| 10 | 1.1 µs | 0.4 µs |
| 1,000 | 73 µs | 0.7 µs |
| 10,000 | 1,030 µs | 0.7 µs |

Those are from `BenchmarkDraw`, in one run on a busy machine. Laying the line still visits every party, once for up to 256 draws. So does each draw for a recall, or for a run that checks nothing.

The odds are exactly the same. `TestEveryLotFallsWhereItWouldOnAPlainLine` compares every point of the line with a plain model, for 10,000 random jobs. The code from before the change passes the same test.
