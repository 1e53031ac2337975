# The night on 1,000 workers, with offers

**The question.** [On 8314a964](the-night-with-both-ends-overlapped.md) the night with faults took 1.31 times its limit. Since then nodes make offers, the scheduler learns the lengths of runs, and workers send outputs from their traces.
On fb793558, what do `calm` (the target is 1.20) and `brief` (1.25) take on 1,000 workers, and where does the time go? And do the nodes end 3,700 tiny jobs a second, as on 810e1c4c, or 2,100, as on 8314a964?
32 cores cannot say: they play the night at a thirtieth of its rate, where neither end shows.

**The answer.** Both nights miss, and by more than before: **`calm` took 1.39 and `brief` 1.89.** The nodes ended 1,650 tiny jobs a second.
In both nights the leader's host stole about half of its time, so these runs cannot say whether the new code is quicker or slower. They do show a weakness of ours: **a slow leader starves the checks**, because one plan draws only about 550.

Every output equalled its bare run, in all three nights. `brief` had 225 verdicts, and each matched a confession: all 11 lies and flips at their step, and all 214 drifts. The other two nights had none.

128 machines of 8 cores had a worker on each core ([the commands](../../measure/hosts/README.md), seed 9203). All were AMD EPYC of family 25, so no pinned root was compared on Intel's processors.
A bare run took 0.41 s on the median host, and from 0.27 to 0.53 s. The links were tunnels. **Each column is one run.**

| seconds from `submit` | calm, 810e1c4c | **calm** | faults, 8314a964 | **faults** | tiny, 8314a964 | **tiny** |
| --- | --- | --- | --- | --- | --- | --- |
| jobs | 40,000 | 40,000 | 40,000 | 40,000 | 100,000 | 100,000 |
| **time** | 40.0 | **44.9** | 42.8 | **61.1** | 52.1 | **69.0** |
| limit | 25.2 | 32.3 | 32.8 | 32.3 | 4.3 | 4.2 |
| **ratio** | 1.59 | **1.39** | 1.31 | **1.89** | 12.2 | **16.5** |
| the batch is logged | 2.4 | 3.2 | 1.4 | 1.6 | 2.7 | 6.1 |
| machines have a first job: half, 90%, the last | 3.6, 3.7, 4.1 | 5.2, 5.5, 5.7 | 2.6, 2.9, 3.6 | 3.3, 4.7, 5.3 | 4.0, 4.8, 7.7 | 7.8, 8.9, 12.6 |
| machines end their last run: the same | 31.1, 31.8, 32.8 | 43.0, 43.3, 43.7 | 40.3, 40.8, 41.8 | 57.4, 57.9, 59.2 | 49.0, 49.4, 50.1 | 65.0, 66.0, 66.3 |
| the batch ends | 32.9 | 43.8 | 41.9 | 60.0 | 50.3 | 66.7 |
| the download then takes | 7.1 | 1.1 | 0.9 | 1.1 | 1.8 | 2.3 |
| a job, from grant to last root: typical, slowest 1% | 3.7, 5.0 | 5.4, 20.0 | 4.4, 6.7 | 9.0, 37.5 | 2.1, 4.3 | 2.7, 4.9 |
| of that, the wait for a checker | | 2.1, 16.5 | 0.3, 1.6 | 5.6, 34.1 | 1.2, 2.3 | 1.5, 2.8 |
| *honest cores, until 90% of the jobs were accepted* | | | | | | |
| computing | 83.6% | 77.9% | 83.6% | 57.4% | 10.2% | 7.4% |
| in the kernel, which includes sending | 2.7% | 3.0% | 2.7% | 2.6% | 4.1% | 3.0% |
| waiting for the disk | 0.2% | 0.2% | 0.2% | 0.3% | 1.3% | 0.7% |
| stolen by the host | 1.9% | 4.5% | 7.2% | 3.2% | 8.9% | 3.4% |
| idle | 11.5% | 14.4% | 6.4% | 36.5% | 75.5% | 85.6% |
| what they mostly waited for | the start | the admission test, 56% | the admission test, 80% | the coordinators, 52%, and checkers, 29% | the coordinators, 95% | the coordinators, 94% |
| **stolen from the leader** | | **45%** | 7 to 21%, then 1 to 5% | 2 to 8%, then **about 50%** | about 22% | **27%** |

**The limit** is the time in which the honest cores, each at its host's bare speed, could run every job twice. It makes no allowance for stolen time.
"Then" is after the leader was killed, at 15 s. The calm night on 8314a964 lost its record, and was estimated at 1.29.

## Where the time over the limit went

These are seconds of the mean honest core, from `/proc`.

| | calm | faults | what stands in the way |
| --- | --- | --- | --- |
| idle at the start | 4.9 | 3.6 | The submission, and then the admission tests, which begin only once the batch is logged. Both go through the nodes. |
| idle while jobs were still being started | 1.0, with the next row | 7.2 | The leader's slow plans. With faults, 6.7 s of this came after the kill. |
| idle while only checks were left | | **10.6** | The limit on draws in one plan. |
| idle during the last runs | 0.9 | 2.4 | See below. |
| the download | 1.1 | 1.1 | It was 0.9. |
| stolen from the workers | 2.0 | 1.8 | Nothing of ours. |
| the rest | 2.7 | 2.1 | The jail, the worker's own 1.0 to 1.3%, the kernel, and any third runs. |
| **in all** | **12.6** | **28.8** | |

## A slow leader starves the checks

The leader plans, waits until the plan is applied, and plans again. `requestDraws` in `placement/draws.go` draws at most `drawsPerSlot` × slots × `Lead` / run in one plan: 1/8 × 1,000 × 2 s / 0.45 s, or about 550.
The fleet can run about 1,100 checks a second beside as many first runs, so it needs two plans a second, and four once only checks are left. First runs have no such limit: one plan granted 4,096.

| the night with faults | plans that granted runs, a second | checks in each | checks a second | cores idle | jobs that wait for a checker, at the end |
| --- | --- | --- | --- | --- | --- |
| 5.5 to 15 s, the first leader | 9.0 | 118 | 1,056 | 5% | 365 |
| 15 to 39 s, the second | 1.0 | 482 | 482 | 28% | 14,479 |
| 39 to 57.5 s, when every job has started | 1.6 | 540 | 875 | 57% | about 60 |

We counted a plan for each distinct time of a grant. The second leader's host stole half of its time from the start, though the node used under two of its eight cores. Its log writes took 157 ms on average, against 43 ms on 8314a964.
That night had 7 to 16 plans a second throughout, and under 700 jobs waited for a checker until its last seconds.

The calm night shows the same. From 6 to 21 s it had 1.8 plans a second, and 8,174 jobs came to wait for a checker. Then less was stolen, and the checks caught up before the first runs ran out, so it cost little.

The limit is the same on 8314a964, where no leader was slow enough to meet it. With the first leader, the new code made about as many plans as the old, and kept the cores as busy: 92% in the second tenth of the night.
That is ten seconds of one run, and does not clear the new code. We have not measured why a plan took most of a second when only half of the leader's time was stolen.

**What to try.** None of this is built.

- Scale a plan's draws by the time since the last plan, or let the ranking count the draws that it has just made. At the full rate, the 18.5 s of checks alone would have taken about 8.
- Have a leader whose plans stay slow hand over. The killed node was back at 28 s, with under 2% stolen, and used 0.3 of a core for the rest of the night.
- Run the admission tests during the submission. The start is the calm night's largest loss.
- Test this cheaply first: give the leader a slow log, in the simulator or in `drill load` with runs of 0.4 s.

## Why the last ones were last

- **Calm:** they waited for others. The last six jobs started at about 40 s, waited about 1.1 s for a checker, and spent 1.3 to 1.7 s in queues. The tail, from 90% of the machines to the last, is 0.5 s.
- **Faults:** all of the last six needed a third run, on a trusted slot. Four had waited 23 to 35 s for a checker, so their third run could only come at the end.
  The other two were granted at 38 s to a rogue that stalls, and had no other run until 58 s. The tail is 1.4 s.
- **Tiny:** all waited for the coordinators, as in the rest of that night.

## Tiny runs

The nodes ended 1,650 jobs a second from the batch's entry to its end, against 2,100 on 8314a964 and about 3,700 on 810e1c4c. Their hosts stole 27, 12 and 42% of their time, against 14 to 22% on 8314a964.
The leader used 1.53 ms of processor time for a job, against 1.25, and the other two used 1.13 and 1.02, against 1.03 and 0.93. A busy host raises those too. **So the cause is still unknown.**
Two clusters in a row have had busy hosts under their nodes. To settle it, play the old and the new build in turn on the same three nodes.

## How this run differed

Each night had three nodes and a lab of its own, so their hosts differ between the columns. The workers were stopped a few seconds after the download, and began the next night while the last lab read its jobs' stories.
That saved over a minute of 1,024 cores for each night: the three cost 135 core-hours, against 180. Too little was left to play `brief` again.

`brief` ended with nine disputes open, one for each time that a rogue went mute. A trusted replay had decided each of those jobs. We stopped the workers before those disputes closed, so their ends were not seen.
