# Where small nights lose their time

[The timings of a726e658](timings-on-a726e658.md) left three questions. These runs are of 9ac44aa7. Unless they say otherwise, they are single runs on 8 cores of a very busy machine, so trust their counts and not their ratios. No output was wrong.

## The replays of `real_size` are those that end a batch sooner

With 22 jobs and five faults there was no replay. We then gave 32 workers 108 jobs, as in that timing, with a quarter of the time steps. Five were replayed, and `accept` called none of them owed.

| jobs | the replay began | its root came | the verdict came |
| --- | --- | --- | --- |
| two disputes, under the first leader | 18 and 23 s after the roots differed, in one plan | 8 and 11 s later | 45 and 60 s later |
| two more, 3 s after the second took over | 11 and 16 s after, in one plan | 6 and 10 s later | 61 and 67 s later |
| a liar's run that had taken 69 s | before its root | 5 s later | 62 s later |

The first four fit [the rule for critical jobs](../critical-jobs.md), though `job` does not show that mark. It allows 1% of a batch's work, which is no run of 22 jobs and two of 108. A new leader begins that count again.
The fifth stood in for a worker that was unheard at the time. `accept` looks only at how a job ended, and by then that worker had a verdict.

**We changed neither the rule nor the limit, so a quarter of `real_size` can still fail it.** Two of the four verdicts came after the batch had ended, so without the replays it would have been longer. A liar answers one large question at a time.
In the full workload the liars should be convicted long before any job is critical. We did not run that.

| option | why it was not built |
| --- | --- |
| No replay beside an executable's dispute while both sides are there. | The leader cannot tell a liar who is rebuilding a state from one who will never answer. That one would hold up the end for several runs. |
| Draw the third party beside the dispute. | It changes the ledger's rules, and the job would still wait for the ruling. |

The coordinators used 140 s. About 76 s were in the jails of the two nodes that made the replays and judged the disputes, where five bare runs take 21 s.
A replay that overrules a root is also the witness against it, and the referee re-runs a section. In a run of a few steps that is most of the run again.

## Most of its workers' 1.207 is the probe's correction

The raw ratio of that timing was 1.285 and the corrected one 1.465. So the probe found the host about 13% faster during the batch than during the bare runs. Without that, the workers took about 1.05 times the bare runs.
The probe is a model of 3 KB, and `basin.c` waits for memory. We cannot say which figure is nearer the truth.

## A quarter of `real_size` is slow because of its size

In full it had 1.09 (raw 1.11) on older code, and a quarter had 1.465 (raw 1.285). In seconds beyond the ideal, those raw figures are about 107 and 80. So the start and the tail did not grow, and are spread over a quarter of the work.
We also played its shape in the simulator: runs of 42 s on 32 workers, two liars, 5% loss, and a change of leader. These are the median and the range of 11 seeds.

| jobs | 810e1c4c | 08a8c497 |
| --- | --- | --- |
| 108, a quarter | 1.24 (1.20 to 1.45) | 1.33 (1.23 to 1.56) |
| 216 | 1.15 (1.07 to 1.23) | 1.17 (1.08 to 1.21) |
| 432, in full | 1.07 (1.07 to 1.08) | 1.09 (1.08 to 1.13) |

So one version gives both raw figures, and the rest of the 1.465 is the probe's correction. The two columns do not compare versions, since the later simulator charges more for a dispute. We had no idle machine on which to run it.

## A night of 400 jobs does more work than it did

Six runs of `night --scale 0.01 --stories` on a quiet machine of 32 cores, three of them on fe8e7298, took 16.0 to 18.5 s.

| | |
| --- | --- |
| the workers' time | 1.21 to 1.32 of the ideal. Most of the third runs that we read are in jobs that one of the three liars had touched. |
| the coordinators | 5.6 to 8.2%. They replayed 6 to 27 jobs. |
| the longest pause in results, which includes the leader's death | 1.0 to 1.5 s |
| the last 1% of the jobs | 0.6 to 1.9 s |

The last jobs are often those that were queued behind a stalled run. They are late after 7 to 9 s, and each then needs another run and a replay. We did not read the stories of 7d183a9, so how its 14 s differ is not established.

## The calm night

A profile of 1,200 jobs showed nothing that [the last one](../calm-night.md) had not. For each 100 samples of the jailed model, SHA-256 had 0.7 and the copying of marks 0.3. We changed nothing.
