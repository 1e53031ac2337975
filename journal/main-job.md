# The main job, and the number that judges it

## The problem

A verifier can be judged by many numbers: jobs a second, time to a verdict, bytes of evidence. We needed one that a lab
would care about, and that we could not improve without helping it.

## The job

**The night**: 40,000 ocean runs of 200,000 steps, from `submit` until every accepted output is on the lab's disk, on a
fleet where some machines cheat, flip bits, drift, stall or vanish.

## The options

| number | why not |
| --- | --- |
| jobs a second through the coordinator | The real night needs 1.4. It would reward tuning what is not the bottleneck. We track it for headroom. |
| time to a verdict | Disputes are rare, and nobody waits for one. |
| the night's wall time | It depends on the machine and on the model's speed, which is not ours to improve. |
| **the ratio: wall time over 2 x bare model time / cores** | Chosen. 1.0 means that verification costs nothing beyond the second run. |

The ratio takes in hashing, idle cores, the tail, submission and download. It counts only if no wrong result is accepted,
nobody is falsely blamed, every named step is exact, and no job is given up. Next come the tail (from 90% and 99% done)
and the wait of a small batch behind a large one.

The target is 1.25 for a calm night and 1.35 for one with faults, and the goal is 1.10. For scale, the study before the
code measured BOINC at 1.11 to 1.16 on runs of 21 s and 4.7 to 11.9 on runs of 0.25 s.

## What we expected

The study put SHA-256 of every state at 2.9 times the bare model, so we expected the baseline's ratio to be about 3, with
hashing as the whole story. The stand-in's runs are 4,000 times shorter than the lab's, which makes every millisecond of
idleness visible, and is why no timeout may be a constant.

## A mistake in measuring

To fit two full nights into a quiet half hour, we timed their reference runs ahead, at idle priority beside other work. That
assumed that a run's processor time is steady, and on a VM it is not: the same runs averaged 0.270 s then and 0.313 s during the
night. So one night's ratio reads 1.24 and the other's 1.09, for times of 841 s and 820 s. Time the reference straight before the
night, and sample it during the night as well ([figures](../docs/performance.md#the-full-night)).

## The full nights

At `c551e04` the reference was timed straight before each night. The night with faults took 819 s (1.18) and the calm one 863 s (1.23).
That the calm one was the slower shows how much of a ratio is the host's doing. At 5 to 8% of the size, on an idle VM, the calm night has 1.07 to 1.13.

The calm night missed its limit on the coordinators' CPU, with 1.8% against 1.5%; at `8c64e92` it had had 1.3%. A slow spell of the host inflates
that figure as it does the ratio, but does not explain all of it. A profile shows no one cause. The referee's stretches take a fifth and signatures 4%.
Most of the rest is waking: system calls 17%, and the scheduler 13%. We tried three knobs, for 10 s each, early in a night:

| | coordinators' CPU, of the workers' |
| --- | --- |
| as it is | 1.28% (1.42% while profiled) |
| 200 ms between commits in mid-batch, not 100 | 1.22% |
| and signs of life relayed every 300 ms, not 100 | 1.12% |
| as it is, with two threads for each node (`GOMAXPROCS=2`) | 1.24% |

None was kept, and none has a commit. The first would add up to 100 ms to a small batch, which has less than that to spare, and the second would
make the leader's view of stragglers staler. Relaying slowly only in mid-batch looks like the thing to build next.

We had hoped that the miss was noise, and ran the calm night again. It took 925 s, with a ratio of 1.26 and 1.8% again, so it missed both limits.
The old commit and the new were then timed alternately on that VM, for 25 s each, early in a night:

| | jobs/s | coordinators' CPU, of the workers' |
| --- | --- | --- |
| `8c64e92` | 45.1, 41.5, 41.6 | 1.39, 1.46, 1.45% |
| `c551e04` | 43.6, 39.9, 39.2 | 1.45, 1.57, 1.50% |

The host was slow: the old commit had made 49 jobs/s in its own full night. But the new one is 3 to 6% slower in every pair, and costs 3 to 8% more
CPU. It always ran second, while the host was slowing, so that is a suspicion and no proof.
Both misses were [run to ground afterwards](calm-night.md).

## The baseline

Commit `1a6bec6`, tagged `baseline`: the plain tree over the SHA-256 of every state, one level a round. Later versions are
measured against it. All runs are on 32 hardware threads of an AMD EPYC, where a bare run takes 0.27 s alone and about
0.43 s with every thread busy.

| workload | ratio | coordinators' CPU, of the ideal | rounds |
| --- | --- | --- | --- |
| the calm night at 5%, beside other builds (one run, a few commits earlier) | 3.03 | 4.4% | |
| the calm night at 1.5%, on an idle machine | 2.31, 2.39, 2.63 | 3.4 to 3.9% | |
| every kind of cheat, with 3 coordinators and with 1 | passes | | 19 |

The demo took 16.6 s on 2 cores.

The guess about hashing was right in kind and too high: [the commitment](commitment.md) alone brought the same small night
to 1.09, 1.11 and 1.18. The baseline is not a naive one, though. Its dispatcher already fetched ahead and raced stragglers
([dispatch](dispatch.md)), so the gain from those does not show in the comparison.
