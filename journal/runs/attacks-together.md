# Six attacks together, within the runbook's memory

An independent tester ran security-1, 2, 3, 5, 6 and 8 at once against the leader of three nodes. Meanwhile another lab submitted batches of 40 jobs, one after another, and each output was compared with a native run.
[An earlier run](tester-operator2.md) did not enforce the limit, or count a node's children.

Each node had two cores, and was told that it had 2 GB, which is the least that [the runbook](../../docs/runbook.md) gives one. That is 1,907 MiB. A watcher added up the resident memory of each node and all its children, pausing 50 ms between
looks, and would have killed it above that. It also read the kernel's high-water mark of the node itself, which misses no peak. No control group was used, so the kernel's own buffers and the file cache were not counted.

**All 60 honest batches ended with every output right. No node passed the limit or stopped, and no worker got a verdict.**

| run | honest batches | the slowest | attacked node, with children | by itself | the other nodes, at most | the stranger's connections in 90 s |
| --- | --- | --- | --- | --- | --- | --- |
| 1, on 707707ae, without security-2 | 23 | 21 s | 1,620 MiB | 1,429 MiB | 705 MiB | 2,874, then 2,748 |
| 2, on 196fde08 with the second fix of sim-2 | 28 | 33 s | 1,579 MiB | 1,458 MiB | 648 MiB | 857, from 3 processes |
| 3, the same | 9 | 39 s | 1,637 MiB | 1,477 MiB | 740 MiB | about 2,750, from 16 processes |

The attacks had their full sizes: an input of 500 MB, 1,200 swollen reports, 70,000 jobs that copy an output, 256 requests for a receipt of 30 MB, and two programs that hang. security-2 went on for 100 s, and not 20.
The attacks do not all last as long, so the later batches of each run met only some. Those took as little as 2 s. The submission of security-5 was refused by name each time.

- The machine's 32 cores had a load of 100 to 250. The stranger never reached the 3,000 connections within 30 s that its script aims for.
- In run 2 the leader changed once, and the first round of swollen reports broke off while it enrolled. The second was sent.
- In run 1 the volunteer of security-2 was given no admission test, so that attack did not happen. Two more tries ended early, for faults in the staging.
