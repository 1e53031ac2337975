# The night on 1,000 workers, on release 0.7.0

**The questions.** [The last nights](the-night-with-an-early-program.md) were played with an early fetch of the program, which has been taken out. They did not rule out another loss against a0b6ae58.
What do `calm` (target 1.20) and `brief` (1.25) take on the release's code, and is it slower than a0b6ae58 on the same hosts?
32 cores cannot say: they play the night at a thirtieth of its rate, and have no links for the program to fill.

**The answers.**

- **On 78ee70ff, `calm` took 1.23 twice, and `brief` 1.30 and 1.35. Every run misses its target.**
- **On the same hosts, a0b6ae58 took 1.21 and 1.22 for `calm`.** So the release was 0.3 s slower on average, which is 1%. The two runs of a0b6ae58 differ by as much, so two runs each can neither show nor rule out a loss that small.
  The gap of 2.2 s that the early fetch's build had on average is gone. `brief` was not played on a0b6ae58.

All 240,000 outputs equalled their bare runs, and all 391 verdicts matched a confession. `brief` ended with 17 and 9 disputes open. The workers were stopped then, so we did not see those end.

The cluster had 128 machines of 8 cores with a worker on each core, three nodes and the lab ([the commands](../../measure/hosts/README.md)). The links were tunnels, and the seed was 8147.
The workers' processors were AMD EPYC of family 25. A bare run took 0.37 s on the median host, and from 0.23 to 0.52 s.
**The limit** is the time in which the honest cores, each at its host's bare speed, could run every job twice. It is **29.1 s**, and makes no allowance for stolen time.
Quicker hosts give worse ratios, since the start and the end do not shrink: with a limit of 24.3 s, a0b6ae58 took 1.26 and 1.31.

Each column is one run, and these are all the runs. The row "played" gives the order.

| seconds from `submit` | calm | calm | calm, a0b6ae58 | calm, a0b6ae58 | brief | brief |
| --- | --- | --- | --- | --- | --- | --- |
| played | 1 | 4 | 2 | 5 | 3 | 6 |
| **time** for 40,000 jobs | 35.7 | 35.8 | 35.2 | 35.5 | 37.7 | 39.4 |
| **ratio** | **1.23** | **1.23** | 1.21 | 1.22 | **1.30** | **1.35** |
| the batch is logged | 1.3 | 1.1 | 1.4 | 1.4 | 1.2 | 1.4 |
| the first grant | 1.9 | 1.6 | 2.1 | 2.3 | 2.0 | 2.4 |
| machines have a first job: half, 90%, the last | 2.7, 2.9, 3.1 | 2.5, 2.7, 3.0 | 2.5, 2.6, 2.8 | 2.5, 2.6, 2.7 | 2.5, 2.7, 3.1 | 2.7, 2.9, 3.2 |
| machines end their last run: the same | 34.1, 34.3, 35.0 | 34.3, 34.6, 35.1 | 33.8, 34.0, 34.5 | 33.9, 34.2, 34.7 | 35.0, 35.5, 37.0 | 34.5, 34.9, 37.3 |
| the batch ends | 35.1 | 35.1 | 34.6 | 34.8 | 37.0 | 38.6 |
| the download then takes | 0.6 | 0.6 | 0.7 | 0.7 | 0.6 | 0.7 |
| a job, from grant to last root: typical, slowest 1% | 4.0, 5.5 | 4.1, 5.5 | 4.0, 5.5 | 4.0, 5.5 | 4.2, 6.4 | 4.1, 6.4 |
| *honest cores, until 90% of the jobs were accepted* | | | | | | |
| computing | 88.2% | 88.9% | 88.7% | 89.0% | 87.8% | 88.2% |
| in the kernel, which includes sending | 2.5% | 2.2% | 2.3% | 2.2% | 2.3% | 2.3% |
| waiting for the disk | 0.2% | 0.2% | 0.2% | 0.2% | 0.2% | 0.2% |
| stolen by the host | 1.0% | 1.1% | 1.2% | 1.1% | 1.0% | 1.4% |
| idle | 8.0% | 7.5% | 7.6% | 7.5% | 8.7% | 7.9% |
| of the idle time that `timeline` sees, the wait for the program and its admission test | 94% | 94% | 92% | 92% | 75% | 85% |
| stolen from the three nodes | 0, 2, 3% | 6, 21, 4% | 1, 19, 1% | 13, 15, 1% | 0, 27, 2% | 4, 16, 2% |
| *seconds of the mean honest core* | | | | | | |
| idle in the first 4 s | 2.6 | 2.4 | 2.4 | 2.4 | 2.5 | 2.5 |
| idle in the middle | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.5 |
| idle in the batch's last 4 s | 1.0 | 0.9 | 0.9 | 1.0 | **2.6** | **3.9** |
| stolen | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.5 |
| busy | 31.1 | 31.4 | 30.8 | 31.0 | 31.5 | 31.3 |

The release's 0.3 s are in the last row, so we compared each host's processor time for a run. Over the four pairs of nights, the median host took 0.99 to 1.02 times as long on the release.
Between two nights of one build it took 1.00 and 1.01, and half of the hosts moved by more than about 5%. So that shows no loss either.

## Why the last ones were last

- **Calm:** they waited for others. The last jobs waited up to 1.0 s for a checker, and spent the rest in two queues and two runs. The tail, from 90% of the machines to the last, is 0.5 to 0.7 s.
- **The first `brief`:** the last three jobs waited 3.7 to 4.4 s for their checkers' grants, which went to owners of one machine. We did not find why they waited so long.
  The three before them needed a trusted run, and a stalling rogue had held one of those for 13 s. The tail is 1.5 s.
- **The second `brief`:** a fault. One stalling rogue held three jobs for 5.9 s each. The last job waited 6.1 s for a checker, and was then granted to that same rogue.
  The honest machines' tail is 2.4 s, and the batch ended 1.3 s after that.

## What stands in the way

On these hosts, 1.20 leaves `calm` 5.8 s over its limit, and it takes 6.6 s. The start takes 2.5 s, the last runs 1.0, the download 0.6, the hosts steal 0.4, and the runs cost about 2.1 s more than bare ones.
[The start](../the-start-of-a-night.md) is still the only part that could be far smaller. `brief` loses its further 2 to 4 s almost wholly at the end, where the fleet waits for a few jobs.

The cluster cost 142 core-hours.
