# A slot does not wait for its trace to be synced

## The problem

The calm night took 1.10 times its ideal, against a target of 1.05. A worker wrote 1.75 MB for each run, where `7d183a9` wrote 0.16.

## The writes are near their floor

Every trace is [synced before its root is sent](bugs/core4-6-power-cut-spares-bad-hardware.md), so that a faulty machine that loses power still gets its verdict. Before that, a short run's file was written over while it was still in the page cache.
The marks are 1.6 MB of the 1.75: 200,000 steps, with 4 bytes of fingerprint and 4 of sums. A machine that has flipped a bit cannot compute them again. For a real run of 15 minutes that is 2 KB/s.

| option | |
| --- | --- |
| Do not sync short runs. | Not built. It saves nine tenths of the writes, and opens that bug again for step functions, whose marks [stay with the worker](silent-liars.md#step-functions-do-not-get-it). |
| Sync only the marks. | Not built. It saves 9%. |
| **Give the slot to the next run during the sync.** | Chosen. The root still waits for the disk. At most four runs of a slot do so at once, so a disk that hangs stops the worker. |

## What it gave

`measure/accept calm --scale 0.04 --no-limits --program examples/build/ocean`, alternately, on a VM with 32 hardware threads of an AMD EPYC. All 1,600 outputs of each run were right.

| | ratio | raw ratio | workers' processor time, of the ideal | from 90% done to the end |
| --- | --- | --- | --- | --- |
| before (9f2ebc46) | 1.155, 1.127, 1.152 | 1.116, 1.164, 1.107 | 1.076, 1.053, 1.076 | 3.43, 3.41, 3.54 s |
| after | 1.142, 1.128, 1.109 | 1.155, 1.142, 1.108 | 1.075, 1.061, 1.044 | 3.04, 3.28, 3.05 s |

The ratios overlap, and the raw ones show no gain. The ratio less the workers' time is steadier, and is what this change should move: 0.079, 0.074 and 0.076 before, and 0.067, 0.067 and 0.065 after.
So the gain is about one point. The writes are as they were. The full night was not run.

## The target is missed

| where the time goes | points |
| --- | --- |
| workers' processor time beyond the bare model | 4.4 to 7.5 |
| three coordinators, on the same cores | 1.1 |
| start, tail, download and idle slots, in a batch of 45 s | 5.5 |

Most of the last row should shrink in a night that is 25 times as long. The first two rows alone are over 1.05, so no scheduling can meet the target.
In one profile of 80 jobs on a busy machine, the confined processes that drive the jail had 5.4 samples for each 100 of the jailed model, and no function stood out. That agrees with [an earlier profile](fingerprint.md),
in which the fingerprint had 3% of the model's own samples. What is left to gain is in those two.

## A profile of the whole night

We sampled every process of 320 jobs with `perf record -e cpu-clock`, on 8 cores of a busy machine. The figures are samples for each 100 in the jailed model, whose own include [2.6 for the fingerprint](fingerprint.md).

| | | |
| --- | --- | --- |
| the confined process that drives the jail | 3.2 | 0.7 in SHA-256, 0.3 in copying marks, and 0.9 in the kernel |
| the worker | 1.7 | 0.9 in the kernel: the socket, the file and the sync |

No other function had more than 0.2. A run of 0.25 s costs those two 320 context switches, and over a third are those of Go's monitor thread.
The roofline is the fingerprint, one SHA-256 and an estimated 0.4 for one write of the marks, which make 3.7 points, and the coordinators at 1.1. So it is 1.048, and the target leaves no room for any plumbing.

To bound what is left, we removed two guarantees in turn, and ran the three builds at once.

| | those two processes | |
| --- | --- | --- |
| as it is | 5.8 | |
| as few batches as fit the jail's memory, and not 16 | 5.4 | A restart would lose a third of a run. Not kept. |
| no sync at all, so that a run's marks need never reach the disk | 5.4 | A faulty machine that loses power would get no verdict. Not kept. |

So the 1.75 MB cost under half a point, and we changed nothing. All of these costs are for each step or each run, and not for each second. A run that takes 15 minutes over as many steps, with as small a state, would not notice them.

## The idle time is at the two ends

The workers and the coordinators left several points of a short `calm` unexplained. We guessed that a core idles at each of a run's twenty or so stops, while the next process waits for another core. **That was wrong.**
We read `/proc/stat` ten times a second during `measure/accept calm --scale 0.02`, which takes 21 to 26 s, on a quiet machine of 32 cores. A throwaway build ran in turn with 6db983a2, three times each.
It had as few batches as fit, a larger socket, and no question to the worker in a run's first 0.5 s.

| | 6db983a2 | with fewer waits |
| --- | --- | --- |
| idle in the first 2 s, in seconds of the whole machine | 0.23, 0.25, 0.27 | 0.25, 0.23, 0.24 |
| idle in the last 3 s | 1.30, 1.37, 1.24 | 1.30, 1.20, 1.25 |
| idle in the 16 to 20 s between | 0.13, 0.08, 0.08 | 0.05, 0.04, 0.06 |
| the download, in seconds | 0.31, 0.29, 0.30 | 0.30, 0.27, 0.29 |
| the confined processes, in % of the machine | 2.70, 2.34, 2.51 | 2.11, 2.20, 2.25 |
| the workers | 1.34, 1.09, 1.13 | 1.02, 1.09, 1.08 |
| the coordinators | 0.94, 0.86, 0.87 | 0.87, 0.91, 0.88 |
| the harness, and its calls of `status` | 0.50, 0.47, 0.48 | 0.43, 0.44, 0.44 |
| ratio | 1.262, 1.183, 1.203 | 1.192, 1.123, 1.239 |

So about 1.8 s of such a batch are its start, its tail and its download, and in between the cores are over 99% busy. All three changes together save about half a point, which the ratio cannot show: a bare run took 0.34 to 0.46 s within these five minutes.

We kept only the larger socket (1578b787), since Linux's usual one holds less than one of the wire's buffers. Fewer batches would cost a long run a third of its work at a restart.
The same commit syncs a reused trace file with one `fdatasync`, where there were two `fsync`s, since its name is durable already. That is meant for slow disks. **Neither change was timed by itself,** and `drill load` was not run again.

## The download is left as it is

`BenchmarkDownloadANight` took 5.8 s on five busy cores, which would be about half a point of a full night. Four fifths of its samples are in system calls: 18% in `fsync`, 17% in renames, 10% in opening and 8% in `lstat`.
The workload downloads only once the batch has ended, so none of that can overlap the runs.
