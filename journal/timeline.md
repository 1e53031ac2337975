# Workers keep stopwatches, and each node logs a few kilobytes for a batch

## The problem

Nobody could learn why a night had been slow. The table for the night on 1,000 workers took a sampler of /proc on 128 hosts, a request for each of 40,000 jobs, and a script.
The product had a chart of the fleet and a reason for a wait, and both misled:

- With outputs of 5 MB on a link of 2 Mbit/s, `status` showed idle slots, no reason and 1 ms left, for 232 s.
- After an owner's workers had been away for 80 s, the batch's page said "Took 1 min 59 s". The reason had gone with the wait.
- The chart counted a slot as running if it had been *granted* a job.

The jobs' records say when each was granted, ran and ended. They do not say which slots were there, or what those did between runs.

## Who counts

Only the last was built.

| option | why not |
| --- | --- |
| The leader samples its scheduler, as the chart did | It knows grants, and not what a slot does. A run of 20 ms begins and ends between two reports. The leader is also the busiest node, and the count would die with it. |
| Each attempt carries its times into the log | It gives no idle time, and adds to every job's record. The log is what limits tiny jobs. |
| A report says what the slots do now, and the node holds that until the next | Reports are sent when runs end, and a receipt waits 20 ms, so the samples are biased just where runs are short. |
| A worker counts for each batch | It would have to be told which jobs belong together, and could then tell an audit from a first run. |
| **A report has running totals by use, and its node shares them among the batches of the attempts that the worker holds** | The share of each batch is an estimate while a worker serves several. |

An idle worker reports every 4 s, and a batch may be shorter than that. So the node takes each worker to go on as it last said, and the next report replaces that guess.
Each total is then a base plus a rate times the clock, and reading it costs the same for any fleet. A guess that was too high comes off the latest columns.

A worker does not know why it is idle. Its node divides that time by what a sample of the batch's open jobs wait for, which the ledger's wants say.
The leader's own sentences are kept too, with their times, and take the blame off "the coordinators" while they last.

## Where it is kept

[The fleet's chart](fleet-chronicle.md) stays out of the log, so that an idle cluster writes nothing. A batch's count is wanted the next morning, after a restart, and from a backup.
So each node logs one sheet for each running batch: at most 64 columns, which double in width as the batch goes on, so that all nodes' columns line up. A sheet replaces the last.
It rides with the node's other proposals, and has an entry of its own only at the end, or if none comes for a while. No rule reads it. With no batch, nothing is written.

The phases and the last jobs are read from the jobs' records when somebody asks. That is one rule for every release's batches, and costs nothing unless it is used.
A node keeps the sums of the jobs that have ended, for eight batches, so a page that asks every second has each job read once.

The scheduler's own count of slots is gone. The chart and `status` now add up the nodes' counts.

## What it costs

All of this was measured on three cores of a machine that other work kept busy, so it goes by counts and profiles. The first version is 733c8ee0.

| | the first version | now | what changed |
| --- | --- | --- | --- |
| a report, with 12 attempts held (`BenchmarkReport`) | 1,277 ns, 7 allocations | 266 ns, none | With one batch, no attempt is looked up. A worker's standing is read every 2 s. |
| share of the nodes' profile samples: tiny jobs on 1,000 workers (`drill load`) | 1.1% (22 of 1,951) | 0.6% (12 of 2,046) | That, half the sample of open jobs, and a third as many questions to the scheduler. |
| entries of their own in a busy batch, on three nodes | 3 a second | 3 in all | Sheets ride. |

The profile does not show what the entries cost, and in a small night they were the larger part: two workers make about 15 entries a second. We had taken them for nothing, beside the 128 MB/s of a large night.
Now 60 jobs of 0.3 s on two workers take 318, 310 and 318 entries, and took 316, 327 and 309 before there was a timeline. The nodes' processor time was 2.86 to 3.04 s, against 2.70 to 3.01, which cannot tell 1% apart.
A batch of one tiny job still pays three entries for its last sheets. Decoding the stopwatch is not in the profile's share either.

A first reading of 20,000 jobs took 0.17 s, with the start of the command. A million have not been tried.

With the built-in model, nights were 12 to 18% slower in four pairs out of four. With the same native program under both binaries they were not: 19.8, 20.8 and 19.9 s against 20.2, 20.0 and 22.3.
We did not find out why. Do not compare two binaries on a model that is compiled into them.

## Whether it agrees with /proc

Two workers had a core each, and three nodes shared a third. /proc gave the processor time of each worker and its children. Each row is one run, until 90% of the jobs had ended.

| the night | computing, by the timeline | by /proc |
| --- | --- | --- |
| 60 jobs of 0.2 s | 96.9% | 95.3% |
| 30 jobs of 0.4 s, and one worker loses 30% of its messages | 94.1% | 93.2% |
| 3 jobs of 1.5 s | 89.7% | 89.5% |
| 800 jobs of 0.025 s | 90.2% | 85.4% |

While other work competed for those cores, the gap was 2 to 8 points, and 15 to 18 with the tiny runs. A stopwatch cannot see that.
With 1,000 workers in a few processes it counted 999.1 slots on average, but those cannot be compared with /proc on three cores.

## Whether it names the cause

| the night | its first sentence |
| --- | --- |
| outputs of 600 kB over 2 Mbit/s | For 59% of their time, slots were uploading outputs and states. |
| one of two owners is killed, and another comes after 25 s | For 25.0 s it was held up: only one party is online. Missing: b (2 workers, since ...). |
| behind a batch of higher priority | For 50% of their time, slots were working for other batches. |
| one machine of three is six times as slow | 10% of the slots' time went to runs beyond two for each job ... The machine was named only in the fourth sentence, so it is now ranked by the time that it lost. |
| tiny jobs on 1,000 workers, at first | For 58% of their time, slots were waiting for other parties to check results. **That was wrong.** |
| the same, now | For 92% of their time, slots were waiting for the coordinators to hand out work. |

Our guess had been that a job which stays in one state for over 1.5 s waits for what that state says. But overloaded nodes leave jobs in every state for many seconds.
The node now asks the stopwatches. If the worker that is to run or upload says that it has nothing to do, or the party that is to check is idle, the wait is the coordinators'.

Through a killed leader, two workers' stopwatches had 23.3 s of computing, and their runs' records had 23.3 s.

## What stands in the way

- A slot that runs a job counts as computing, whatever share of a core it gets. Only the table of slow machines shows a shared core.
- An admission test counts as a wait, though /proc sees it as work.
- The nodes do not see the lab's download, so the table ends at the last outcome.
- A job's record has no time at which its run began, so "queued" and "fetching" are one figure for a job. They are apart for slots.
