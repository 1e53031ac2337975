# The drills of three stalls, before and after

Three nodes, all workers and the drill shared three cores, with their files in memory. The machine's load was 110 to 300. Each figure is one run, and the sizes are a quarter to a third of the drills' defaults.
The full sizes have not been run. "Before" is 810e1c4c with the drills added. "After" has the fixes to [the ledger](../stalls-in-the-ledger.md) and [the scheduler](../many-batches.md).

## `drill misfits --workers 300 --watch 10s`

500 misfits join beside 9,600 open jobs.

| | before | after |
| --- | --- | --- |
| the nodes' cores, without them | 0.28 | 0.23 |
| they have joined after | never: no node had a leader for a minute, and the drill gave up after 154 s | 1.3 s |
| the nodes' cores, with them (roofline: 0.61) | | 0.26 |
| `status`, without and with them | 73 ms; no answer | 49 ms; 65 ms |

## `drill batches --workers 300 --batches 3000 --watch 15s`

| | before | after | and with a rest between refreshes |
| --- | --- | --- | --- |
| submitting | 93 s | 99 s | 28 s |
| runs/s with one batch, and with 3,000 (roofline: 60) | 60; 11 | 60; 62 | 60; 60 |
| `status` with 3,000: usual, and slowest | no answer in 15 s | 287 and 377 ms | 269 and 762 ms |
| the nodes' cores with one batch, and with 3,000 | 0.31; not known | 0.60; not known | 0.45; 1.42 |

We stopped the first two runs after 170 s, in the middle of their second measurement, so they checked no promise. The third ended, and the promises held.

**The drill found a fourth product.** Submitting was no quicker after the fixes, and every node used 75 to 90% of a core for 30 batches a second. In a profile, 45 to 60% was `fit.Demand.Refreshed`, under the ledger's lock.
Each new batch woke both the verifier and the staging, and each of those visited all live batches. The count of statements had missed it, since the simulator has neither loop.
They now rest for 100 µs for each working batch between two refreshes. With ten batches that is a millisecond. With 10,000, a new program may wait a second for its admission test.
We did not make the refresh incremental, which would remove that wait. No test asserts the rest: this drill shows it. A token may have two submissions under way, and each now takes about 19 ms.

## `drill recalls --workers 1500`

300 machines begin to lie after about 24,500 of 30,000 jobs. These cores had allowed 501 jobs a second until then.

| | before | after |
| --- | --- | --- |
| convictions; recalls | 284; 9,802 | 300; 10,733 |
| settled after | 39.9 s | 30.9 s |
| roofline on the honest slots; at the nodes' earlier rate | 12.8 s; 15.3 s | 13.4 s; 16.1 s |
| the slowest `status` | 8.7 s | 5.3 s |

That is 3.1 and 2.3 times the slots' roofline, so it does not show the target of two. The cores were full, and the product is 17 times smaller than at full size.
With 200 convictions and runs of 4 s, both took 41 s against a roofline of 35 to 37 s: the old code's stall does not show at that size. The promises held in all four runs.
