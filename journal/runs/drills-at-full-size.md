# The heavy drills at full size, and the rate of tiny runs

**The questions.** `drill batches`, `recalls` and `misfits` had been run only [at a third of their sizes](drills-of-the-stalls.md), and 60,000 disputes never with runs of the usual length through a crash of all nodes.
And was the [fall from 3,700 tiny jobs a second to 1,650](the-night-with-offers.md#tiny-runs) ours? All of these need cores that nothing else uses.

Each drill had one virtual machine to itself, with three nodes, all workers and all files in memory. The code was that of ca890a20 or of up to 70 minutes later. The promises held in every run that is shown.

## Tiny runs: no regression

`drill load --others 1000 --jobs 100000`, with each build in turn on the same three nodes of 8 cores. The workers were on four other hosts.

| | 810e1c4c | ca890a20 |
| --- | --- | --- |
| jobs a second | 5,380, 4,530, 4,470 | 5,406, 4,881, 4,968 |
| the leader's processor time for a job | 505, 590, 590 µs | 549, 598, 594 µs |
| stolen from the leader | 1, 3, 5% | 1, 2, 1% |

On four shared cores the two had 1,256, 1,437 and 979, against 1,463, 1,514 and 1,332. So the fall came from the hosts, which then stole 12 to 42% of the nodes' time.
These jobs are step functions, so this does not repeat that night's submission or download.

## 10,000 live batches, on 8 cores

| | target | three runs |
| --- | --- | --- |
| the rate, as a share of one batch's | 0.9 | 0.96, 0.98, 0.94 |
| `status`: usual | | 322, 175, 207 ms |
| `status`: the slowest | 1 s | 937, 605, 653 ms |
| the nodes' cores, with one batch and with all | | 1.1 and 2.5; 0.7 and 2.0; 0.7 and 2.1 |
| submitting them | | 45, 34, 35 s |

## 1,200 convictions and about 42,000 recalls

| | on 32 cores | on 8 cores, which were full |
| --- | --- | --- |
| settled after | 20.9, 20.2, 24.9 s | **39.0, 36.1 s** |
| roofline on the honest slots | 15.2, 15.4, 14.9 s | 13.6, 14.1 s |
| ratio (the target is 2) | 1.4, 1.3, 1.7 | **2.9, 2.6** |
| `status`: the slowest | **2.0, 4.4, 9.4 s** | **9.9, 7.9 s** |

On 32 cores, applying entries holds the ledger's lock three quarters of the time. A third of that reads the recalled jobs back from the store. We did not trace why `status` is so slow meanwhile.

## 500 misfits beside 32,000 open jobs, on 8 cores

They joined in 0.7 and 0.8 s. The nodes used 0.50 and 0.38 of a core before, and 0.38 and 0.34 after. `status` took 51 and 45 ms before, and 60 and 55 ms after.
Two earlier runs [never filled their fleet](../bugs/b4-fleet-3-misfits-never-filled-its-fleet.md).

## 60,000 disputes

| | runs of 20,000 steps, on 32 cores | of 1,000 steps, on 8 cores |
| --- | --- | --- |
| the leader is killed: a leader is up, and then the disputes drain | 0.3 s, 36.9 s | 2.5 s, 55.1 s |
| every node is killed: the same | 10.5 s, 27.0 s | 29.8 s, 29.2 s |

Each of the 120,000 disputes of a run resumed at its round, and ended in one verdict at the step that its liar confessed to. No question timed out.
By their own logs the nodes served 3 s after the crash on 32 cores. The drill, whose process also holds 9,000 workers, saw that later.
