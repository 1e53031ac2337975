# The first full nights

These are runs of [the main job](../main-job.md) with the built-in model, from `8c64e92` to `790f358`.

## A mistake in measuring

To fit two full nights into a quiet half hour, we timed their reference runs ahead, at idle priority beside other work. That
assumed that a run's processor time is steady, and on a VM it is not: the same runs averaged 0.270 s then and 0.313 s during the
night. So one night's ratio reads 1.24 and the other's 1.09, for times of 841 s and 820 s. Time the reference straight before the
night, and sample it during the night as well ([figures](earlier-figures.md#the-full-night)).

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
We found the causes afterwards: [the alignment of a loop](../model-alignment.md), and [wake-ups](../wake-ups.md).

## The full night again

At `790f358` the calm night took 848 s: **a ratio of 1.06, with 1.1% for the coordinators**. The ratio fell by much more than the time did (from 863
and 925 s), because the host was slower: a reference run took 0.32 s, where it had taken 0.28 and 0.29. A busy host is also where the Go model is at its best
beside the reference. So we expected up to 1.2 on a quiet one. The small nights, [timed alternately with the baseline](earlier-figures.md#against-the-baseline), gave 1.08 to 1.18, which
is no better than before. The gain in CPU shows there too: 1.2% in all three, from 1.4 to 1.6%.

The night with faults took 825 s (1.08), against 819 s (1.18) at `c551e04`: the same time, over a slower reference. Later the host fell quiet, and twelve workers had
1.18 to 1.20 on long runs. We concluded that the limit of 1.25 should now hold on either kind of host, and the goal of 1.10 only on a busy one.

## A second calm night missed

To test that conclusion we ran the calm night again while the host was quiet. It took 669 s, the fastest yet, and **its ratio was 1.28, over the limit**.
The coordinators took 1.2%. So the conclusion was too hopeful, at least for a host that changes speed during a night.

Its reference runs had taken 0.208 s. A minute after the night, the same program took 0.257 and 0.266 s on all 32 threads. Between those two timings a cluster
made 55.4 jobs/s, as the night had in its last tenth, which is a ratio of 1.10. Raced against the bare Go model on the same threads, the commitment cost 1.036.
That points at the host, but the reference was not sampled during the night, so it is no proof. The one remedy that we know of is a faster model, and that was turned down above.
