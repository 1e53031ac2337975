# The nights on 1,000 workers, with the program fetched early

**The questions.** [On 9b5cb0d3](the-night-with-shares.md) `calm` took 1.23 times its limit and `brief` 1.26. Since then workers fetch the program during the submission, and the last check lists the batch in parts.
Do they now take 1.20 and 1.25? What does `lab` take, which had 1.21 on 810e1c4c and has a target of 1.12, and is its staging within twice its roofline? How long do a million jobs take to submit, when each node has eight cores?
32 cores cannot say: they play the night at a thirtieth of its rate, and have no links for the program to fill.

The first cluster had other processors than the last table's, so it could not say what the change gains. It also showed that the early fetch slowed the checks, which 51e0d29e was to mend.
So a second played the builds in turn on the same hosts. It also played `tiny` on this build and on 810e1c4c, which [two clusters had left open](the-night-with-offers.md#tiny-runs).

**The answers.**

- **`calm` took 1.24 to 1.41, and `brief` 1.26 to 1.49. Every run misses its target.** On the second cluster's hosts, a0b6ae58 took 1.26 and 1.31 for `calm`, and this build 1.30 to 1.41.
- **The early fetch gains nothing, and costs about 0.2 s.** [The decision](../the-start-of-a-night.md#fetching-the-program-during-the-submission) says why.
- **`lab` took 1.05 by its limit, but that limit is too kind.** Against the time for which its cores computed, it took 1.16. So we do not count 1.12 as met. Its staging misses twice its roofline.
- The nodes end tiny jobs no more slowly than on 810e1c4c. A million jobs take 15 to 31 s to submit, against an aim of 6.

Every output of all twelve nights equalled its bare run, and every verdict matched a confession. `brief` ended with 8 to 13 disputes open. The workers were stopped then, so we did not see those end.

Each cluster had 128 machines of 8 cores with a worker on each core ([the commands](../../measure/hosts/README.md)). The links were tunnels. No host had Intel's processors, so no pinned root was compared.
**The limit** is the time in which the honest cores, each at its host's bare speed and until it leaves, could run every job twice. It makes no allowance for stolen time. Each column is one run, and these are all the runs.

## The second cluster: 8f1382dc and a0b6ae58 in turn

AMD EPYC of family 26, seed 7331. A bare run took 0.31 s on the median host, and from 0.22 to 0.44 s. The limit is 24.3 s. The row "played" gives the order.

| seconds from `submit` | calm | calm | calm | calm, a0b6ae58 | calm, a0b6ae58 | brief | brief |
| --- | --- | --- | --- | --- | --- | --- | --- |
| played | 1 | 4 | 6 | 2 | 5 | 3 | 7 |
| **time** for 40,000 jobs | 34.0 | 34.4 | 31.6 | 30.5 | 31.7 | 36.2 | 33.3 |
| **ratio** | **1.40** | **1.41** | **1.30** | 1.26 | 1.31 | **1.49** | **1.37** |
| the batch is logged | 2.8 | 2.1 | 2.7 | 1.4 | 1.6 | 3.6 | 2.4 |
| the first grant | 3.0 | 2.4 | 3.0 | 2.1 | 2.3 | 4.0 | 2.7 |
| machines have a first job: half, 90%, the last | 3.1, 3.1, 3.1 | 2.5, 2.5, 2.5 | 3.1, 3.1, 3.1 | 2.7, 2.8, 3.0 | 2.7, 3.2, 3.6 | 4.1, 4.1, 4.5 | 2.8, 2.8, 2.9 |
| machines end their last run: the same | 30.8, 31.0, 31.5 | 32.8, 33.0, 33.5 | 29.4, 29.6, 30.1 | 29.1, 29.3, 29.6 | 29.7, 30.0, 30.4 | 33.4, 33.7, 35.0 | 29.3, 29.8, 31.2 |
| the batch ends | 31.5 | 33.6 | 30.2 | 29.7 | 30.5 | 35.4 | 32.6 |
| the download then takes | 2.5 | 0.8 | 1.4 | 0.8 | 1.2 | 0.7 | 0.7 |
| a job, from grant to last root: typical, slowest 1% | 3.6, 5.0 | 3.7, 6.9 | 3.4, 4.9 | 3.4, 4.9 | 3.5, 5.0 | 3.9, 7.0 | 3.6, 5.9 |
| *honest cores, until 90% of the jobs were accepted* | | | | | | | |
| computing | 85.6% | 80.0% | 85.6% | 87.1% | 86.7% | 78.2% | 85.5% |
| in the kernel, which includes sending | 2.9% | 2.6% | 2.5% | 2.7% | 2.5% | 2.5% | 2.6% |
| waiting for the disk | 0.2% | 0.3% | 0.2% | 0.2% | 0.2% | 0.2% | 0.2% |
| stolen by the host | 1.3% | 1.3% | 1.1% | 1.0% | 0.9% | 1.3% | 1.0% |
| idle | 10.0% | 15.9% | 10.6% | 9.0% | 9.6% | 17.7% | 10.7% |
| what they mostly waited for | the nodes | the nodes | the nodes | admission | admission | the start, and the nodes | the nodes |
| computing and answering, by `timeline` | 92.8% | 85.8% | 92.3% | 95.8% | 95.2% | 84.8% | 91.1% |
| stolen from the first leader; from the lab | 6%; 9% | **30%**; 4% | 10%; **40%** | 6%; 1% | 18%; 6% | **29%**; 2% | 10%; 6% |
| *seconds of the mean honest core* | | | | | | | |
| idle in the first 4 s | 3.0 | 2.5 | 3.0 | 2.5 | 2.7 | 3.8 | 2.8 |
| idle in the middle | 0.1 | **2.5** | 0.1 | 0.1 | 0.1 | **2.0** | 0.3 |
| idle in the batch's last 4 s | 0.8 | 0.8 | 0.9 | 0.7 | 0.9 | 2.1 | 3.4 |
| stolen | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 | 0.5 | 0.3 |
| busy, beyond the limit | 3.0 | 3.0 | 1.6 | 1.9 | 2.2 | 2.8 | 1.5 |

The new build's runs are worse than the old one's by more than the start explains. The two with idle time in the middle had a leader that lost 30% of its time, and one slow download was on a lab that lost 40%.
We did not find why the download of 2.5 s was slow, nor why the cores were busy for a second longer in the first three nights of the new build than in its last two. **So these runs do not show that the new build has no other loss.** [A third cluster](the-night-on-0.7.0.md) played it without the early fetch.

## The first cluster: 84ac22f7 and 994784de, without 51e0d29e

AMD EPYC of family 25, seed 5923. A bare run of `calm` took 0.41 s on the median host, and from 0.27 to 0.58 s. One of `lab` took 9.5 s, and from 5.6 to 12.7. For `lab`, the nodes were 50 ms from all others.

| seconds from `submit` | calm | brief | lab | lab, on 810e1c4c |
| --- | --- | --- | --- | --- |
| **time** | 39.7 | 40.6 | 321.9 | 312.8 |
| limit | 32.0 | 32.1 | 306.5 | 258.2 |
| **ratio** | **1.24** | **1.26** | **1.05** | 1.21 |
| the batch is logged | 2.3 | 2.1 | 3.7 | 1.2 |
| machines have a first job: half, 90%, the last | 2.6, 2.6, 2.6 | 2.3, 2.3, 2.6 | 11.4, 19.1, 21.5 | 8.9, 12.2, 14.2 |
| machines end their last run: the same | 37.5, 37.8, 38.7 | 37.7, 38.1, 39.3 | 310, 315, 320 | 269, 276, 305 |
| the batch ends | 38.7 | 39.9 | 319.6 | 305.5 |
| the download then takes | 1.0 | 0.7 | 2.3 | 7.3 |
| a job, from grant to last root: typical, slowest 1% | 4.3, 5.7 | 4.3, 6.5 | 20, 57 | 18, 77 |
| *honest cores, until 90% of the jobs were accepted* | | | | |
| computing | 86.4% | 86.9% | 88.6% | 92.4% |
| in the kernel, which includes sending | 2.8% | 2.7% | 1.7% | 1.5% |
| waiting for the disk | 0.2% | 0.2% | 0.0% | 0.0% |
| stolen by the host | 4.0% | 4.1% | 3.4% | 0.8% |
| idle | 6.7% | 6.1% | 6.3% | 5.4% |
| what they mostly waited for | the start | the nodes | a turn to stage | staging |
| computing and answering, by `timeline` | 94.5% | 94.3% | 93.9% | |
| stolen from the three nodes | 7, 16, 0% | 7, 17, 2% | **15, 35, 44%** | |
| idle seconds of the mean core: start, middle, end | 2.3, 0.1, 1.2 | 2.1, 0.1, 2.3 | 11.2, 4.5, 10.9 | |
| its stolen seconds | 1.5 | 1.6 | 9.5 | |

**Why the lab's 1.05 is too kind.** The cores that stayed computed for 278 s, which is less than the limit. So the runs were quicker in the night than bare.
387 machines left, which frees the other thread of a core, and the hosts' neighbours may have changed too. 321.9 over 278.4 is 1.16, and that counts the jail and the third runs as useful.
What has surely improved is the end. The tail, from 90% of the machines to the last, is 5 s where it was 29, and the download takes 2.3 s where it took 7.3.

**The lab's staging.** Each node has to send 4.8 MB to 341 workers, and these nodes sent up to 430 MB/s. That is 3.8 s, or about 4.5 s with the admission test. They began at 2.4 s.
Two nodes had sent all after 11 s more, at a mean of 150 MB/s. The third, which lost over half of its time then, took 19 s. So this misses twice the roofline. The links were seldom full, and workers waited for their turns: the waves grow too slowly at that distance.

## Why the last ones were last

- **Calm:** they waited for others. The last jobs waited up to 1.3 s for a checker, and spent the rest in two queues and two runs. The tail is 0.4 to 0.8 s.
- **Brief:** a fault. 16 of the 18 last jobs needed a third run on a trusted slot. A rogue had held seven of those for 5 to 8 s. The tail is 1.2 to 1.3 s.
- **Lab:** three of the last six lost their checker, and had trusted runs of 12 to 14 s. The others had checks of 8 to 15 s. The ten trusted cores were 95% busy for most of the night.

## Tiny runs, a million jobs, and the timeline

| 100,000 tiny jobs, on the second cluster | 8f1382dc | 810e1c4c |
| --- | --- | --- |
| the batch is logged, and ends | 3.6 s, 43.6 s | 4.4 s, 47.3 s |
| **jobs ended in a second** | **2,500** | **2,330** |
| the download ends | 45.2 s | 62.8 s |

810e1c4c had 3,700 on another cluster, so that figure was the hosts'. These nodes also kept the idle processes of the earlier nights.

On the first cluster's three nodes, with no workers, a million jobs of the built-in model took 20.2 and 14.8 s from `submit` until it returned. Those of a native step function took 25.7 and 30.6 s.
[What stands in the way](../the-start-of-a-night.md#the-roofline-and-what-stands-in-the-way) is unchanged.

`timeline` calls stolen time computing. With that counted as busy, it is within 3.1 points of `/proc` in all nine nights of the new builds, and 5.0 and 5.1 points away on a0b6ae58. `/proc` is read from `submit` on, and the timeline knows nothing of a batch before its first entry.

## What stands in the way

With quiet hosts of family 26, 1.20 leaves `calm` 4.9 s over its limit. The start takes 2.5 s, the last runs 0.8, the download 0.8, and the runs cost 1.6 to 2.2 s more than bare ones. That is 5.7 s or more before any time is stolen.
The start is the only part that could be far smaller. Its three pieces use the same node, so they must shrink, since to overlap them gains nothing: asking the program for 40,000 sizes, three rounds of the log, and 260 MB of program from each node.

The two clusters cost 258 and 217 core-hours.
