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
It is logged when it has grown by a 32nd, and at the end. No rule reads it. With no batch, nothing is written.

The phases and the last jobs are read from the jobs' records when somebody asks. That is one rule for every release's batches, and costs nothing unless it is used.
A node keeps the sums of the jobs that have ended, for eight batches, so a page that asks every second has each job read once.

The scheduler's own count of slots is gone. The chart and `status` now add up the nodes' counts.
