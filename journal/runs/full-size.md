# Where the time goes at full size

## The problem

The work for large models had been tried in the simulator and in small batches. Now we ran the workloads in full, on real machines. [Performance](../../docs/performance.md#against-the-limits) has every figure.
**No wrong output was accepted and nobody was wrongly blamed, but most limits on speed were missed.** This entry says where the time went, what we changed, and what we tried in vain.

All machines were AMD EPYC VMs on shared hosts. The same bare run took from 0.14 to 0.45 s, depending on the VM and the minute. So we trust shares of a profile, and counts of runs, more than any one ratio.

## A large executable

`accept real_size` on 8 cores, at 79725d2, on the one host that held still. It had a ratio of 1.22. Each row is a share of the ideal.

| | |
| --- | --- |
| 12 runs beyond the 216: five lies, and seven recalls of the liars' other results | 6% |
| the rest of the workers' time: the jail, the commitment, and replays for five disputes | 8% |
| the three coordinators | 2.7% |
| idle slots at the start and the end, and the driver's own processes, by subtraction | 6% |

The first row, the replays and much of the third do not grow with the fleet. On 32 cores they should weigh a quarter as much, and the limits of 1.20 and 1.5% would then be met. **That is arithmetic, and we did not measure it.**
A batch of a seventh of the size, on 32 cores, had the coordinators at 1.7%, where it had been 3.2%.

The real machines showed two faults that no simulated night had.

- **No job could start on a worker with 8 GB of free disk.** A job with no bound set aside room for two weeks of checkpoints, which was 3.1 GB for a run that wrote 4 MB. Mended in 530f1dd and 7c0184f.
- **The first results came after four runs.** [That has its own entry](../first-checks.md), as has a long pause in results near the end. The figures here are from before that pause was halved (443238a).

A dispute about a short run costs about 3.5 runs in all: the lie, a replay on each side, and the third run. We thought of giving a worker no new job while it replays, so that a liar would start
fewer. By our estimate that saves half a percent on 32 cores, and idles an honest slot during a slow upload, so we did not build it.

## A step function on a busy host

This is the largest cost that we cannot explain. On each of 100 VMs we ran three things at once on the one core, and counted a profiler's samples (7ae6359).

| the reference's time, for 200,000 steps | VMs | the same model, linked with `twinstep.c` and run outside | the jailed process |
| --- | --- | --- | --- |
| under 0.23 s | 21 | 1.00 | 1.06 (1.04 to 1.10) |
| 0.23 to 0.32 s | 31 | 1.01 | 1.14 (1.05 to 1.31) |
| over 0.32 s | 48 | 1.02 | 1.19 (1.04 to 1.43) |

The fingerprints are 3 to 4 points of that. The rest is spread evenly over the model's own loops, and appears only when the host is busy, presumably on the core's other thread. An older EPYC with all 32 threads busy had ratios of 1.13, which leave no room for it.
None of these explained it: the address of the state, shared memory, a fixed stack address, separate copies of the code, and the x87 registers being marked as in use. Stopping the process
every 200 ms, and not every 25, changed nothing either.

So the night on those 100 VMs took 1.42 times the ideal. The jailed process is about 15 points of that, and the rest of a worker about 6. `submit` took 14 s, or 6 points, because a node with 8 GB asks
the program for one job's state size at a time. The download took 8 s. The remaining 11 points are the tunnels, time that the hosts took from the VMs, the cheats and the end; we did not separate them.

## The costs behind the runbook's sizing

`BenchmarkLargeExecutable` at c354eb3, one run on a busy machine. The model has 100 MB of memory and 10 MB of output, and its run takes 39 s.

| | workers' processor time | the referee's | uploaded |
| --- | --- | --- | --- |
| a delivery | 0.12 s | 0.03 s | 10 MB |
| a delivery with a sample | 9 s | 1.6 s | 110 MB |
| a section | 26 s | 1.4 s | 100 MB |
| a dispute | 37 s | 2.8 s | 201 MB |

With steps that twinstep chooses, such a model's step takes about a second. A sample or a section is then 32 steps, or 30 s of the referee's time. Receiving and copying add [15 to 20 ms for each MB](../delivery.md#what-each-question-costs).

## Mistakes in measuring

- We started a second cluster on the ports of a running one, and threw that night's figure away.
- Three VMs were taken away during the last runs. That ended one run of `real_size`, and left the last run on 12 machines with no valid ratio.
- `night.py` measures a machine's speed only before the batch. When the hosts slow down afterwards, its ratio is too high, and we can only say so.
