# The night on 1,000 workers, with shares

**The question.** [On fb793558](the-night-with-offers.md) `calm` took 1.39 times its limit and `brief` 1.89, and in both the leader's host stole half of its time.
Since then [a slow leader does more in each plan](../slow-leader.md), labs have shares, and small batches overtake. What do `calm` (the target is 1.20) and `brief` (1.25) take now, and where does the time go?
32 cores cannot say: they play the night at a thirtieth of its rate, where neither end shows.

**The answer.** On 9b5cb0d3 both nights miss, narrowly: **`calm` took 1.23 and `brief` 1.26.** They are 0.8 s and 0.2 s over their targets.
From 4 to 28 s the cores were over 99.8% busy, even while the leader was killed. So the loss is at the two ends, and in the cost of each run.

These hosts were quiet: 5 to 6% of the leader's time was stolen, and it made 7 to 9 plans a second. **So the rule for a slow leader was not put to the test**, and the gain over fb793558 is not shown to be the code's.
The fair comparison is with 8314a964, whose leader kept up too.

Every output equalled its bare run, in both nights. `brief` had 207 verdicts, and each matched a confession: all 9 lies and flips at their step, and all 198 drifts. No dispute or recall was left open. `calm` had no verdict.

128 machines of 8 cores had a worker on each core ([the commands](../../measure/hosts/README.md), seed 4817). All were AMD EPYC of family 26, so no pinned root was compared on Intel's processors.
A bare run took 0.33 s on the median host, and from 0.21 to 0.42 s. The links were tunnels. **Each column is one run**, so a difference of 0.03 may be chance.

| seconds from `submit` | calm, fb793558 | **calm** | faults, 8314a964 | faults, fb793558 | **faults** |
| --- | --- | --- | --- | --- | --- |
| **time** for 40,000 jobs | 44.9 | **31.8** | 42.8 | 61.1 | **32.4** |
| limit | 32.3 | 25.8 | 32.8 | 32.3 | 25.8 |
| **ratio** | 1.39 | **1.23** | 1.31 | 1.89 | **1.26** |
| the batch is logged | 3.2 | 1.2 | 1.4 | 1.6 | 1.0 |
| machines have a first job: half, 90%, the last | 5.2, 5.5, 5.7 | 2.4, 2.6, 2.9 | 2.6, 2.9, 3.6 | 3.3, 4.7, 5.3 | 2.2, 2.6, 2.9 |
| machines end their last run: the same | 43.0, 43.3, 43.7 | 30.3, 30.6, 31.0 | 40.3, 40.8, 41.8 | 57.4, 57.9, 59.2 | 30.0, 30.4, 31.4 |
| the batch ends | 43.8 | 31.0 | 41.9 | 60.0 | 31.8 |
| the download then takes | 1.1 | 0.8 | 0.9 | 1.1 | 0.6 |
| a job, from grant to last root: typical, slowest 1% | 5.4, 20.0 | 3.7, 4.9 | 4.4, 6.7 | 9.0, 37.5 | 3.8, 5.9 |
| of that, the wait for a checker | 2.1, 16.5 | 0.3, 1.2 | 0.3, 1.6 | 5.6, 34.1 | 0.4, 1.9 |
| *honest cores, until 90% of the jobs were accepted* | | | | | |
| computing | 77.9% | 87.6% | 83.6% | 57.4% | 88.2% |
| in the kernel, which includes sending | 3.0% | 3.3% | 2.7% | 2.6% | 3.1% |
| waiting for the disk | 0.2% | 0.2% | 0.2% | 0.3% | 0.2% |
| stolen by the host | 4.5% | 1.1% | 7.2% | 3.2% | 1.2% |
| idle | 14.4% | 7.8% | 6.4% | 36.5% | 7.2% |
| what they mostly waited for, once the batch was logged | the admission test, 56% | the admission test, 93% | the admission test, 80% | the coordinators, 52% | the admission test, 81% |
| **stolen from the leader** | 45% | **6%** | 7 to 21%, then 1 to 5% | 2 to 8%, then about 50% | **5%, then 6%** |

**The limit** is the time in which the honest cores, each at its host's bare speed, could run every job twice. It makes no allowance for stolen time. "Then" is after the leader was killed, at 15.4 s.
Grants stopped for 0.7 s at that kill, and outcomes for 0.3 s. The workers' queues covered it.

## Where the time over the limit went

These are seconds of the mean honest core, from `/proc`.

| | calm | faults | what stands in the way |
| --- | --- | --- | --- |
| idle in the first 4 s | **2.2** | **2.1** | The submission takes 1.0 to 1.2 s. The admission tests begin only then, and the median machine has a job 1.2 s later. |
| idle from 4 to 28 s | 0.0 | 0.0 | |
| idle during the last runs | 0.8 | **1.8** | See below. |
| the download | 0.8 | 0.7 | |
| stolen from the workers | 0.3 | 0.4 | Nothing of ours. |
| the rest | **1.9** | **1.8** | The kernel has 1.0 s, and the worker's own process 0.4 s, in part the same. Then come the jail and any third runs. |
| **in all** | **6.0** | **6.6** | The figures are rounded. |

The two ends take 3.8 and 4.5 s, whatever the length of the night. So quicker processors make the ratio worse: these were a quarter quicker than the last cluster's.

**What to try.** The first grant came 0.4 s after the batch was logged, but the median machine's came 1.2 s after. To run the admission tests during the submission would save up to 1.2 s, which is enough for both targets.
[That is not built](../the-start-of-a-night.md#the-roofline-and-what-stands-in-the-way), because workers would see an input of a batch that may yet be refused.

## Why the last ones were last

- **Calm:** they waited for others. The last six jobs were granted at 27.5 to 28.5 s, waited about 0.6 s for a checker, and spent the rest in two queues and two runs. The tail, from 90% of the machines to the last, is 0.4 s.
- **Faults:** five of the last six needed a third run, on a trusted slot, which was granted 0.6 to 0.9 s after their second root. The other waited 2.7 s for a checker. The tail is 0.9 s.

## How this run differed

Both nights had the same three hosts for their nodes, and the same lab. The workers stayed until the lab had read every job's story. The two nights cost about 145 core-hours, of which over half went on starting the machines and copying the build.
