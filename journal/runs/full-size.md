# Where the time goes at full size

## The problem

The work for large models had been tried in the simulator and in small batches. Now we ran the workloads in full, on real machines. [The earlier figures](earlier-figures.md#the-first-runs-of-a-large-executable-and-of-the-c-model-in-full) have every run.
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

This was the largest cost that we could not explain. On each of 100 VMs we ran three things at once on the one core, and counted a profiler's samples (7ae6359).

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

### Found: making `rdtsc` fault

We put the same loop of steps and fingerprints into an ordinary process, and gave it one property of the jail at a time. All variants shared one core, on each of 16 cores of two EPYC VMs (family 26).

| the process has | time over the reference's, on each VM |
| --- | --- |
| nothing of the jail | 1.05, 1.08 |
| the jail's addresses; shared memory; x87 registers in use | 1.05, 1.08 to 1.09 |
| **`prctl(PR_SET_TSC, PR_TSC_SIGSEGV)`** | **1.23, 1.23** |
| the upper half of a `ymm` register in use | 2.7, 3.1 |

The real jail had 1.26 in the same test. Our guess is that the processor then does without its cache of decoded instructions, and shares the decoder with the core's other thread. We had been looking at
memory, because the loss was spread so evenly. Since b21029e, code that cannot read the clock runs without that fault. A 25th or a 50th of `calm` on 8 cores then had 1.14, where it had 1.27, on different VMs.
There the jailed process went from 1.16 to 1.03 times a bare run. The rest of a worker takes 3 points, and no one thing in it more than 0.6.

Fixed addresses cost 1 to 2% more, and that is the stack's and not the state's. A job must have the same addresses everywhere, so we left it.

## On 32 cores

`accept real_size` in full at 16fb52f, one run, had a ratio of **1.23** (raw 1.21), with the coordinators at 1.2%. So the arithmetic above was right about them, and too hopeful about the ratio. We sampled the machine's counters every 5 s, and read every job's history.

| | of the ideal |
| --- | --- |
| the start: admission, before the first run | 0.5% |
| idle slots at the end, which is 0.6 of a run for each; none was idle in between | 2.4% |
| the download of 1.7 GB | 1% |
| 12 runs beyond the 864, and the replays for five disputes | 2% |
| the coordinators | 1.2% |
| time that the host took from the VM | 3% |
| the driver's `status`, and other small work on the machine | 2% |
| the runs themselves, by subtraction | 11% |

The first runs took 30 to 35 s and the last 20 to 24, which the driver's small probe did not see. On a quieter VM, and after b21029e, all of a worker's processes took 1.03 times a bare run of 16 s.

The simulator has the same end: 1.022 for this batch with no overheads, 1.10 for 96 jobs on 12 machines of two slots, and 1.16 for 36 jobs on 12 of one (means of 24 seeds). It gives `volunteers` 1.12.
A draw for many roots at once, without replacement, would keep each job's odds and level the last wave. We did not build it. It helps only when the last roots come together, and would need a new proof.

A program with 270 MiB of libraries waits about 10 s for its first run, on busy cores. Most of that is the loader reading all of its code, once on a node and then once on the worker. We did not mend that.

## On the final code

All at 3e35aad, in one set of 142 VMs. [Performance](../../docs/performance.md) has every ratio. We made each run once as planned, and repeated none.

**The night on 100 VMs missed its limit by a hair:** 232.2 s, for an ideal of 192.8. It had been 1.42 uncorrected, and is now 1.21. The five cheats shared the cores of honest workers.

| | of the ideal |
| --- | --- |
| `submit` (2.1 s), and the first result at 3.4 s | 2% |
| the download of 40,000 small files, on two cores (6.5 s) | 3% |
| time that the hosts took from the VMs | 3% |
| the jail and the rest of a worker, going by the calm night's profile | 7% |
| the tunnels, 197 drifts, 108 recalls, the cheats and the cut, by subtraction | 6% |

The download is the easiest of these to shorten. [Small outputs are not fetched early](../early-download.md), and each costs a create and a rename under one lock.

**With a liar among 12 machines**, the last run ended at 567 s and the last result came at 688. One job was accepted 124 s after its roots had agreed, and a node received 100 MB in that time. So we take it that the job was
sampled: its worker replayed the run, and uploaded a state at 20 Mbit/s. That is 26 of the 48 points. It can happen to any batch whose last jobs are sampled, liar or not, and a job's story does not show it.
Accepting first and sampling afterwards would hide the wait. We did not build that.

**`boinc_long` on 8 cores missed both limits, in all six runs.** In the first one that paired as BOINC does, the jailed processes took 1.06 of the bare runs. About half of that is the fingerprints, and half the layout of the static build, which is
as slow outside the jail. The rest of the workers took 3 points, idle slots 3, the driver's `status` 1.5, and the coordinators, the kernel and the host about 1 each. Blind pairing adds one wave to six: the last checks are drawn
among half of the fleet, so one of them nearly always lands on a busy machine.

In all 208 bare runs of miniWeather the output file was the same. We did not see the 14 differences of the earlier trial again, and still cannot explain them.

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
- `night.py` measures a machine's speed only before the batch. When the hosts slow down afterwards, its ratio is too high, and we can only say so. [Now it has a probe](../drifting-hosts.md).

### On one machine

All at 3e35aad too, each on a new seed. Every workload of `accept` kept the promises, though `calm` and `night` ran only a twentieth of their jobs. The whole of `.ci/run` passed in a fresh clone, in 20.5 minutes beside other work.

**`real_size` in full had 1.09** (raw 1.11), where 16fb52f had 1.23. Do not credit all of that to the code: the host was slower, and a bare run took 36 s.

**`boinc_long` on 12 cores is worse than it was**: 1.22, 1.22 and 1.26 with both runs at once, against 1.12, 1.06 and 1.12 at 9acb73e. The two versions were not timed alternately, and this time the tests ran on four other cores.
But the quiet 8-core VMs above missed as well. Each run now writes 131 MB of checkpoints, which is one suspect. We have not found the cause.

**`small_batches` fails in a new way** (seed 14116). The coordinators now meet their limit, at 2.2%, but they ran 17 of the 3,218 jobs themselves, and the limit allows 3. The last 1% of the jobs took 62 s.
At 443238a only the coordinators' time failed. We suspect [the new rule for runs of unknown length](../unknown-lengths.md) or [the fixes to the draw](second-attack.md), and have not looked. It was run once.

**`calm` and `night` in full have no result.** We allowed each 900 s, and both were still using all 32 cores then. At 0.33 s a run or more, as that machine had, the bare runs alone need over 800 s. That was our mistake.

**`go test ./...` passed in a fresh clone with only Go, but took 383 s** on two cores of a busy machine, from an empty build cache. The target is 300 s. A first try failed, because we had taken `grep` off its path, and one script calls it.
The demo took 15 s on two cores.
