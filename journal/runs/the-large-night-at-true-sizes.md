# The large night at its true sizes

**The question.** The large night has runs of 4 GiB, 1 GB of shared input, outputs of 200 MB and volunteers on 20 Mbit/s. Real processes have played it only at a 64th of those sizes.
Does it end at the true ones, and where does its time go? Does a verdict come within 10 minutes of the roots when the liar has 20 Mbit/s, and does a flip move under 64 MB?
What do the jail and the checkpoints cost, and how much memory and disk do the nodes need? One machine cannot say: 24 such runs need about 170 GB of memory, and a link each.

**The answer.** On 9b5cb0d3 it ended, in **1.90 times its limit**. All 60 outputs equalled their bare runs, and each of the five verdicts matched a confession, at its step.
Half of the loss is idle time, mostly at the end of so short a night. But the true size also showed a fault: **one run in nine took three times as long as a bare run**, because one slow step sends the next eight into translation.

**The target for a dispute is not shown.** A lie and a flip in a full state had no verdict after 8.8 and 8.2 minutes, when we had to give the machines back. The lie moved one state, and the flip had moved under 1 MB.

There were 24 workers of one slot, on AMD EPYC hosts with 2 cores and 8 GiB ([the commands](../../measure/hosts/README.md#the-large-night), seed 6113). Two were trusted, two cheated, and two were lost, at 313 and 464 s.
The four volunteers had 100 Mbit/s until they had the input, and then 20 Mbit/s, each way. The others had 1 Gbit/s. The links were tunnels, and 5% of messages were lost. **This is one run.**

| seconds from `submit` | |
| --- | --- |
| **time** for 60 jobs | **1,372** |
| limit: the honest cores, at their hosts' bare speeds and until they leave, run every job twice | 724 |
| **ratio** | **1.90** |
| a bare run, on the quickest, the median and the slowest host | 87, 118, 159 |
| the input is uploaded, and the batch is logged | 26 |
| machines have a first job: half, 90%, the last | 58, 123, 123 |
| machines end their last run: the same | 1,082, 1,224, 1,366 |
| jobs are accepted: the same | 875, 1,113, 1,366 |
| the download of 12 GB then takes | 6 |
| a job, from grant to last root: typical, slowest | 574, 1,018 |
| of that, the wait for a checker | 207, 567 |
| *honest cores, until 90% of the jobs were accepted* | |
| computing | 76.0% |
| in the kernel, which includes page faults and sending | 12.5% |
| waiting for the disk | 0.0% |
| stolen by the host | 1.0% |
| idle | 10.5% |
| what they mostly waited for, by `timeline` | the input, 4.5% of their time, and the last runs, 3.2% |

## Where the 648 s over the limit went

These are seconds of the mean honest core. The idle rows are from `/proc`, and the other two are estimates from the runs' times.

| | | what stands in the way |
| --- | --- | --- |
| idle in the first 125 s | 49 | The lab uploads the input, and then every worker fetches it. At 100 Mbit/s that takes 80 s. |
| idle until 90% of the jobs were accepted | 65 | No job was left to start after 13 minutes, and a check waits for the party that was drawn. |
| idle after that | **222** | Each slot has only six runs. The last run alone added 142 s, and was one of the slow ones. |
| the usual cost of a run | about **195** | See below. |
| the slow runs | about **130** | The fault below. |

**Why the last ones were last.** The last job waited 4.9 minutes for its checker, and that run then took 311 s, where a bare one takes 91. Of the five before it, four waited 2 to 9.5 minutes for a checker, and one began late.
The tail, from 90% of the machines to the last, is 142 s.

## One slow step sends the next eight into translation

| runs of honest and trusted workers | count | mean time | a bare run on that host | times as long: least, median, most | processor time in the kernel |
| --- | --- | --- | --- | --- | --- |
| usual | 108 | 149 s | 118 s | 0.8, **1.27**, 1.8 | 19 s |
| those whose memory fell to nothing after about 30 s, and filled again | 14 | 324 s | 110 s | 2.6, **3.0**, 4.0, without one that was lost | 39 s |

Twelve of the 14 were among the 22 first runs, when all machines took their 4 GiB at once. These hosts hand out new memory slowly: a usual run took about 20 s to fill it.

We read the cause from the code, and have not reproduced it. A step that outlasts its patience is taken again from the last state that can be rebuilt, which here is the start. `runPaced` in `jail/whole/pace.go` then translates the next eight steps.
That is little when a step has 20 ms. Here a step has about 25 s, and only three to five were left. The results were right.

**What to try.** Count that caution in time, not in steps. And do not count page faults against the patience, as [the trial already does not](../large-states.md#the-length-of-a-step). [Another way was built since.](../slow-steps.md)

**The usual 1.27** is far from the [1.9% that hashing costs](../large-states.md#stretches), and we have not split it. Fixed costs weigh much in a run of two minutes: the model reads its 1 GB with `getc`, and fills 4 GiB.
`program add` found 41 s against 18 s for a run that does little else. That difference is 23 s of the 31. The bare runs came before the night, and the hosts are shared.

**Checkpoints cost nothing, since none was due.** At this size the first comes after 20 minutes or more. So their cost is not measured. One worker set a full run aside to answer, and wrote about 4 GB.

## Disputes

A run had 72 to 74 steps, and the first 68 or so only read the input. A cheat draws its step evenly, so **all five of the night's disputes were about a step before the memory was filled**, and say nothing of the target.
After the night we had two volunteers cheat at step 71, in one job each, on the same cluster. That is near the run's end, with all 4 GiB in use and no checkpoint.

| | step | from the second root to the verdict | the cheat sent, at 20 Mbit/s | its opponent sent, at 1 Gbit/s |
| --- | --- | --- | --- | --- |
| the night's three lies | 6, 14, 23 | 2, 6 and 5 s | at most 0.5 MB | at most 0.7 MB; one also sent 200 MB, the size of its output |
| the night's two flips | 54, 59 | 9 and 55 s | under 0.1 MB | under 0.1 MB |
| a lie, after the night | 71 | **no verdict after 530 s** | 233 MB | 4,109 MB |
| a flip, after the night | 71 | **no verdict after 495 s** | 0.4 MB so far | 0.3 MB so far |

The record of both ends there. These stages are read from the hosts' processor time, memory and links, in seconds from the second root.

| the lie | |
| --- | --- |
| to about 185 | Both sides run from step 0, to rebuild the state. |
| to about 270 | They send one state between them. The opponent sent 400 Mbit/s, of its 1,000. |
| to about 305 | One node joins the parts. |
| to about 525 | That node has a process of 4 GiB, which fills its memory twice. It had just ended when we stopped. |
| from about 310 | A second node fetches the state too. It has such a process from about 375, which still ran. |

So the referee is the longest stage. It seems to have worked twice, which [one copy of the state](../one-state.md) was meant to prevent.

The machine that flipped worked on its answer until 326 s, which is 2.7 times its run: [a retake](../retake.md) repeats the run, and then the stretch in a checking translation. It then went on with another job.
**We do not know why no verdict had come 169 s later.** A retake needs no referee's run, neither side sent a state, and no node logged anything. Later we found [a cause that fits](../bugs/b5-dispute-1-a-retake-waited-behind-a-hearing.md).
All other workers but the trusted ones were drained, and the flipping machine also held a run of the lie's job.

## Memory and disk

| at the peak | memory | disk |
| --- | --- | --- |
| a node, in the night | 585 MiB | 165 MiB |
| a node that referees a full state | 4,380 MiB | 8.2 GiB |
| a worker, with its run | 4,290 MiB | 1.7 GiB, or 5.3 GiB with a run set aside |
| the lab's `submit --out` | 132 MiB | the input and the outputs |
| the bucket | | 14.5 GiB |

The nodes' own replays were drained, and they were 98% idle. **Nodes of 16 GiB refuse this program all the same.** Its limit is 6,112 MiB, and a node must be able to spare twice that from half of its memory.
`program add` said so only after 3.7 minutes of trials. We began again with nodes of 32 GiB, and have corrected the commands.

Two workers logged a refused upload, "no such state was asked for", and one volunteer's transfer to the bucket stalled once. We did not look into those. To make room for the later disputes, 30 of the night's outputs were moved off the bucket's disk. The simulator has not been corrected by this night.
