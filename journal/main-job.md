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

The first targets were 1.25 for a calm night and 1.35 for one with faults. They are now 1.10 and 1.13. For scale, the study before the
code measured BOINC at 1.11 to 1.16 on runs of 21 s and 4.7 to 11.9 on runs of 0.25 s.

## What we expected

The study put SHA-256 of every state at 2.9 times the bare model, so we expected the baseline's ratio to be about 3, with
hashing as the whole story. The stand-in's runs are 4,000 times shorter than the lab's, which makes every millisecond of
idleness visible, and is why no timeout may be a constant.

## The baseline

Commit `1a6bec6`: the plain tree over the SHA-256 of every state, one level a round. Later versions are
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
([fetching ahead](fetching-ahead.md), [stragglers](stragglers.md)), so the gain from those does not show in the comparison.
