# The night on 1,000 workers, with both ends overlapped

**The question.** [On 810e1c4c](the-night-on-1000-workers.md) the calm night took 1.59 times its limit, and the one with faults 1.53. Since then the download, the submission, the last queues and
the scheduler have changed. Do the nights now take 1.20 and 1.25, is the rate for tiny runs no lower, and do the shares of `timeline` agree with those of `/proc`?
32 cores cannot say: they play the night at a thirtieth of its rate, where neither end shows.

**The answer, on 8314a964.** The night with faults took 1.31, which misses 1.25. The calm night took about 1.3, which misses 1.20, and its record was lost. The download no longer counts, and the start still does.

The set-up was as before: 128 machines of 8 cores with a worker on each core, and three nodes and the lab with 8 cores each ([the commands](../../measure/hosts/README.md), seed 8101).
**The hosts were slower and busier.** All were AMD EPYC of family 25, where they had been of family 26. A bare run took 0.42 s on the median host, against 0.32, and from 0.24 to 0.54 s.
The hosts stole 7% of the workers' time, against 2%, and up to 27% of a node's. None had Intel's processors, so no pinned root was compared. Each column is one run.

| seconds from `submit` | faults, on 810e1c4c | **faults** | tiny runs, on 810e1c4c | **tiny runs** |
| --- | --- | --- | --- | --- |
| jobs | 40,000 | 40,000 | 100,000 | 100,000 |
| **time** | 38.5 | **42.8** | 46.3 | **52.1** |
| limit | 25.2 | 32.8 | 3.3 | 4.3 |
| **ratio** | 1.53 | **1.31** | 13.8 | **12.2** |
| the batch is logged | 1.6 | 1.4 | 4.4 | 2.7 |
| machines have a first job: half, 90%, the last | 2.4, 2.8, 3.1 | 2.6, 2.9, 3.6 | 5.4, 6.0, 7.2 | 4.0, 4.8, 7.7 |
| machines end their last run: the same | 30.2, 30.9, 31.8 | 40.3, 40.8, 41.8 | 32.0, 32.6, 32.8 | 49.0, 49.4, 50.1 |
| the batch ends | 32.5 | 41.9 | 33.1 | 50.3 |
| **the download then takes** | 6.0 | **0.9** | 13.2 | **1.8** |
| a job, from grant to last root: typical, slowest 1% | 3.8, 5.8 | 4.4, 6.7 | 1.3, 2.4 | 2.1, 4.3 |
| *honest cores, until 90% of the jobs were accepted* | | | | |
| computing | 86.7% | 83.6% | 12.1% | 10.2% |
| in the kernel, which includes sending | 2.6% | 2.7% | 3.5% | 4.1% |
| waiting for the disk | 0.2% | 0.2% | 0.4% | 1.3% |
| stolen by the host | 2.2% | 7.2% | 2.2% | 8.9% |
| idle | 8.3% | 6.4% | 81.8% | 75.5% |
| *the same slots, by `twinstep timeline`* | | | | |
| computing and answering | | 96.1% | | 15.6% |
| idle | | 3.9% | | 84.5% |
| what they mostly waited for | | the admission test, 80% | | the coordinators, 95% |

**The limit** is the time in which the honest cores, each at its host's bare speed, could run every job twice. It counts the bare runs' processor time, and makes no allowance for stolen time.
Every output equalled its bare run. The night with faults had 209 verdicts, none of them unjust, 144 recalls, and a killed leader.

## Where the 10 s over the limit went

| | seconds | what stands in the way |
| --- | --- | --- |
| the start | 2.5 | 1.4 s to log 40,000 jobs, and then over a second of admission tests, which begin only once the batch is logged. They could run during the submission. |
| the last runs | 1.8 | Four of the last six jobs needed a third run, on a trusted slot. Their first runs were granted 4 to 5 s before the end. |
| the download | 0.9 | The last check of 40,000 outputs. |
| stolen by the hosts | 2.7 | Nothing of ours. With 2% stolen, as before, this night would have had about 1.25. That is a calculation, and no measurement. |
| the rest | 2.1 | The jail, the worker's own 1.2%, the kernel, and 456 third and fourth runs. |

The first two rows come from how busy the cores were in the first and last tenth: 38% and 35%, against 92 to 93% in the other eight.

## The calm night's record was lost

We gave the lab's command 130 s. The night took about 42 s, and reading 40,000 jobs' stories afterwards took more than the rest, so the command was ended before it saved anything.
The nodes' log has 40.1 s from the batch's entry to its end, with 40,000 accepted, against 40.5 s with faults. The lab saved 40,000 outputs, but **they were not compared with the bare runs.**
With the same two ends it took about 42.4 s, or 1.29. We did not pay for a second cluster. Give that command five minutes.

## The timeline

It counts a run that its host holds up as computing, and `/proc` calls that stolen. With stolen time counted as busy, the two differ by 2.6 points on the night with faults, which is within the five that we wanted.
With tiny runs they differ by 7.6 points: the cores were busy or stolen for 23.2% of the time, and the timeline has 15.6%. A host steals from a core that is only waking up, too. Without stolen time, the gap is 1.3.

## Tiny runs

The nodes ended 2,100 jobs a second, against 3,700. Their hosts were slower, and stole 14 to 22% of their time, and they now serve the download during the night. So this run cannot say whether the code is slower.
[On one machine](the-redesign-against-810e1c4c.md) the new code is as quick as the old. But that drill downloads only after its batch, so the early download is not cleared.
The whole night, with its download, took 12.2 times its limit, against 13.8.
