# A run counts with its trial's peak, and is set aside when memory runs short

This replaces the sums for executables in [a worker's limits](worker-limits.md).

## The problem

An earlier study gave a worker 128 GB and runs of 4 GiB. It took 18, where 29 fit, and with 8 GB it took none. The trial gives such a run a limit of 6,112 MiB, since members of an
ensemble differ. The worker set all of that aside for each run, and one more limit for an answer to the referee. So a third of a large machine was idle all night, for two things that seldom happen.

The roofline is the memory divided by the state: 29 runs, and one.

## What a run counts with

| option | runs in 128 GB; in 8 GB | |
| --- | --- | --- |
| the limit, and one more for answers | 18; 0 | as it was |
| the limit, with no room for answers | 19; 1 | This is what a program of an earlier release now gets. |
| a fixed share of the limit | 27; 1 | Not built. It needs no new field. But the share differs for ranks, and a `--memory-mib` that is close to the truth would overfill every machine. |
| the limit at first, and later what the run has turned out to hold | 28; 1 | Not built. It would also serve old programs, and members that are smaller than the trial. But a machine fills in three rounds, short runs gain nothing, and a model that grows late is always caught out. |
| the trial's peak and a tenth, as the study advised | 26; 1 | |
| **the trial's peak, a 32nd and 48 MiB** | **28; 1** | Growing is cheap now, so little slack is needed. |

These are worked out. [`measure/slots.py`](../measure/README.md#one-large-run) plays them at a quarter of the size, where the 48 MiB weigh more. It found **26 runs in 32 GB, which held 28.4 GB, and one in 2 GB**. At an eighth it found 25, and none in 1 GB, where the limit of 1,008 MiB does not fit.

A run counts with at least half of its limit. With a generous `--memory-mib` and a small trial, a worker could otherwise be granted 28 runs of which two fit, and the last would wait for 13 others.

## How the limit holds

| option | |
| --- | --- |
| A control group, or `RLIMIT_AS` | A volunteer's worker has no control group of its own, and both end the process where we want it to wait. |
| Read what the run holds at each tick | Not built. It would also leave out memory that is reserved and never touched. But a program can take 100 MB in the 50 ms of a tick, on each of 28 cores, and one `fork` copies 4 GiB between two ticks. |
| Ask in the kernel's `brk`, `mmap`, `mremap`, `fork` and `exec` | Not built. It is many places, and the host keeps pages that the program has freed. |
| **Count each page that a process has been allowed to touch, or that the kernel has been handed** | `whole/reach.go`. These are the only two ways to a page, and both pass through one type. The trial measures the same figure. |

The child has a lease, and asks its parent before that count passes it. A run that waits uses no processor time, so no limit on a step notices. An answer begins with no lease at all, and most never ask for one. So nothing has to predict which answers need a state.

That found an answer which took two states: before a worker owns up to a wrong step, it checks the earlier ones in a second instance, and it kept the first open. The reserve had been one.

Our first count never went down while a process lived. Twenty processes that each took 32 MiB and freed it then counted with 640, of which the host held none. They are now counted again whenever they have freed a quarter of the limit.

## Who gives way

A run can be saved only at the end of a step, which at 4 GiB takes 34 s. We first meant to choose the youngest run. But it may itself be waiting for memory in mid-step, and then never gets there.
So **the first run to end a step goes**, unless a much larger one would do better, or one that is twice as old. Among 28 that is within about a second, and there is no choice to revise.

If all runs grow a little at once, all may wait in mid-step. So the worker keeps spare what takes one run to its limit, and lets a run grow only if some order remains in which each could reach its limit and leave (the banker's algorithm).
That costs 1.9 GB of 128. An answer borrows the same spare memory, so a small one sets nothing aside. In a test of 150 random fleets in which only runs grow, none loses a step; without the banker's rule, 36 of them do.

The last resort is to stop a run without saving it. It goes back to its last checkpoint, up to 45 minutes earlier. That happens when the disk has no room, or when an answer has waited a quarter of the time that the leader allows for handling its state.
One run that waits alone forces nobody out: either way one slot is idle.

## What the leader believes

A worker reports one more figure for each run: the time that it has lost, until it is past the furthest step that it had reached. The deadline moves by that much.

| option | |
| --- | --- |
| Believe it | A staller could hold a job for ever. |
| Believe it while an older run on that worker is in time | Not built. A staller with 64 slots would hold a job for 64 runs' time. |
| **Believe it while the worker owes an answer that takes steps, and otherwise for one run's time** | The leader knows of the answer, which has its own timeout. Half of the limit for each run makes one run's time enough, among runs of like length. |

In the simulator a staller is late after 22 minutes of a run of 10, and after 35 if it says that it is set aside.

## On real processes

`cmd/twinstep/aside_linux_test.go` has runs that all double at once, with a kill, and with a disk of 32 MB, and a dispute on a machine that holds one run. It follows the jails' memory files every 20 ms.
One longer night had nine runs of 400 MiB that all doubled, on a worker with room for five, with three kills and a liar. A run was set aside six times, six disputes named the liar's step, and all nine jobs were accepted.
With a lease that had to be asked for at every growth, 12,000 times in all, the tests of scripts and of ranks passed unchanged.

## An independent attempt to break it

It ran 61 random programs, with maps, `mremap`, `brk`, deep stacks, threads, forks and `exec`, plain and in the checking translation. The host never held more than had been asked for, but for 2.4 MB of code, which is reserved apart.
A staller that said it was set aside made a simulated night no longer. It found two things:

- A run of 25 s was set aside for one of five minutes, and the leader excuses only the short one's time. Hence the rule on age. That helps a small batch which arrives in a long night, but not two runs that began together, since a worker is not told their lengths.
- A job that forks and frees can count with more than its limit: 394 MiB for a limit of 256, of which the host held 210. That is safe, but it sets more aside than it needs to, and the banker's rule then promises nothing.

## The large night

The simulator's workers now hold the states of their runs and answers, and a night fails if they pass `--memory`. `large-in-8GB` is the large night with 8 GB for each slot. Each job has the limit of a trial of its own size,
and one in 20 grows by up to two fifths on the way. "Before" is the same code with the old sums.

| `-shrink 100`, seed 1 | ratio | idle | trusted work |
| --- | --- | --- | --- |
| before | 1.623 | 34% | 0.6% |
| after | **1.346** | 21% | 1.7% |
| after, on 08a8c497, where disputes cost more | 1.347 | 21% | 1.7% |
| with no limit on memory, on 08a8c497 | 1.334 | 21% | 2.0% |

So memory now costs this night about 0.01, where it cost 0.29. Each is one night, at a hundredth of the size, where trusted work is over its target of 1.5% with no limit too.

    go test ./internal/testbed/sim -v -timeout 0 -targets -shrink 100 -seed 1 -run 'Targets/large-in-8GB'

## What stands in the way

- A program has one peak. If its members take from 2 to 6 GB, a trial of the largest wastes a third, and a trial of the smallest has runs set aside all night. The leader could learn each batch's peak from the reports, which now have it.
- A worker with a limit still makes one large answer at a time. With leases it could make several, if answers could not then wait for each other.
- A run can still be late, with no loss of standing, if it waits for a much longer run of about its own age, if it goes back to a checkpoint more than once, or if a new leader hears of hours that it lost to answers.
- The child's own tables are counted only four times a second. Where Linux gives huge pages to all shared memory, the edge of each mapping can take 2 MiB more than is counted.

[A small or urgent batch](overtaking.md) now uses the same mechanism.
