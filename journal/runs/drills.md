# The first drills, and what failed in them

[The drills](../drills.md) ran on a 32-core machine that was busy with other work. Every figure is from one run, and none is a benchmark.

## Figures

| drill | result | load average |
| --- | --- | --- |
| `disputes`: 6,000 held at rounds 1 to 4, leader killed | leader after 0.2 s, drained 2.5 s later | 100 |
| the same, every node killed | leader after 1.9 s, drained 3.0 s later | 100 |
| the same on 1,000 steps (3 rounds) | drained in 2.1 s and 0.9 s | 20 |
| the same with the earlier binary tree (11 rounds), leader killed | drained in 5.7 s | 22 |
| `storm`, 5% loss | 1,906 disputes, none abandoned; slowest round 9.4 s | 170 |
| `storm`, 20% loss | 1,118 disputes, none abandoned; slowest round 6.0 s | 170 |
| `disks`, old and empty | waited the full 10 s; caught up 1.1 s and 0.9 s after the third node returned | 140 |
| `backup` of 40,000 results | 160 MB in 1.2 s | about 100 |
| `restore` to the middle of that night | 1.7 s; the same 40,000 outputs, no verdict, no suspicion left | about 100 |

The first figures from `load`, before any tuning:

| workers | jobs | jobs/s | p50 / p99 latency | CPU a job, each node | peak memory | load average |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 40,000 | 6,140 | 1.6 / 6.2 s | 310 to 560 µs | 657 MB | rising to 130 |
| 300 | 100,000 | 1,854 | 2.6 / 15.4 s | 290 to 450 µs | 587 MB | 65 to 130 |
| 3,000 | 100,000 | 2,981 | 1.0 / 4.1 s | 440 to 490 µs | 561 MB | 105 |
| 3,000 | 100,000 | 2,703 | 1.5 / 2.8 s | 460 to 550 µs | 596 MB | 130 to 180 |
| 30,000 | 90,000 | 1,872 | 9.2 / 27.3 s | 850 to 1,040 µs | 2,302 MB | 120 to 190 |

The rates mostly measure the other work on the machine. CPU for each job is the steadier guide. Latency is mostly time in a
worker's queue.

## What failed

**A node with no room for blobs went on leading (fixed in 9773ae7).** On a 50 MB tmpfs the log's files had been allocated ahead, so
only blobs failed. The node kept its workers and refused their uploads. After 35 s, 572 of 800 jobs had ended. Now a node stops
when a blob that the log names does not fit, and the same batch takes 2.1 s on the other two. On 8 MB and 80 MB the log failed
first, and the node had always stopped, though it printed its reason twice.

**`storm` abandoned 47 of 2,303 disputes at 5% loss (fixed in ba66aaf).** It had passed with shorter runs at a load average of 22,
and failed at 100. Loss was not the cause. With 400 workers short of CPU, a message took seconds, workers took their node for
silent and redialled, and 5 s for an answer ran out. Confined to 8 busy cores, it abandoned 137 disputes and timed out 238 runs.
It was tempting to blame the drill, but a congested link does the same to a real fleet, and the replays that follow add load.
Timeouts now grow by 16 times the fleet's median time to deliver an output, up to a minute. The unchanged drill, on the same 8
cores, then abandoned none, with rounds of up to 14.7 s. Rounds of disputes would have been a bad measure, as a cheat sets their
pace. The price is that a mute cheat is waited for longer, by 16 usual deliveries. The 16 is a guess that held; no other was tried.

**A blob that no node had cost a minute at every start (fixed in a6d26b2).** After a lost majority, each node waited out its
patience for a blob that all the others had denied having. It now waits only while some peer has not spoken.

**`cluster status` misled (fixed in a6d26b2).** After two disks were lost, node 1 said that it was "waiting to hear from node 1 and
node 2", which were both up. It now gives the gate's reason.

**`disputes` first found two verdicts on a job.** The drill was wrong. With only two owners online, the job went back to the liars'
owner after the first verdict, and another of its machines lied too. Both verdicts were just. The third owner now joins before
the crash, and the check is as strict as it was.

**A test's node found its port taken.** Most likely two tests drew the same free block. A process now never draws one twice.

**`disputes` at 60,000, on a very busy machine, with about 7 cores.** Holding them all took 7 and 6 minutes. They drained in 80 s after
the leader's death and in 48 s after every node's. Nothing in the nodes' profiles was quadratic: the drill's own process, with its
6,000 to 9,000 workers, was the bottleneck. But the leader's sweep was paced by the number of workers alone, and took 35% of its
time with the ledger locked. Paced by the attempts too (fac01f5), it takes 10%. Twice a leader was deposed at the height of the drain.

The last check of that run failed: a job had two verdicts, both just, as above. Most likely the drill had killed the nodes too soon.
It added up the runs that the jobs lacked, so that one job's trusted replay made up for another's missing third run. It now waits
for each job. The next run never got all its disputes held, and nor did one of 6,000: trusted replays overtook runs that were
merely short of CPU, and ended those jobs. Since 71a5f06 the drill of 6,000 passes again, on three cores too. A third run of
60,000, with the pools for trusted replays drained, held them all, but 8 jobs never got their third run.

**Those 8 were the drill's fault, and no lack of liveness.** The number gave it away: the leader goes round at most 8 obstacles at a
time. The drill had raised the patience for an answer to an hour, so that it could hold answers back. But an answer is *late* after a
thirtieth of the patience, which was 2 minutes, and holding 60,000 on 7 cores took longer. So the leader bypassed 8 disputes, as
[it should](../../docs/internals/protocol.md). Their jobs then wanted a trusted replay instead of a third run, and the pools were drained. Size had
nothing to do with it, only time. Each of these ran once, with 200 disputes and a pause of 135 s once they were held:

| patience | pools | result |
| --- | --- | --- |
| an hour | drained | the same failure: 8 to go, and each of the 8 had a bypassed side |
| an hour | working | passed, but a replay can count as a third run |
| 30 days | working | passed |

Such jobs are not stuck: when the answers come, the bypass lapses and they end with no replay
(`TestBypassedDisputesEndWithoutAReplayOnceTheirAnswersCome`). The hour also let replays race runs after 48 s, a seventy-fifth of it.
That would explain the two earlier failures as well, but they were not reproduced.

The drill's patience is now 30 days, so that nothing is late or raced within hours. Its checks are unchanged, and the pools are not
drained. If anything it is stricter: no replay can now rescue a dispute that fails to resume after the crash.

**It then passed at 60,000**, at the first try, in 5 min 52 s on 24 cores of a very busy machine (load average 70 to 130). All 120,000
outputs equalled a local replay, and all 120,000 verdicts fitted a confession.

| killed | held at rounds 1, 2, 3 and 4 | a leader was up after | drained after a further |
| --- | --- | --- | --- |
| the leader | 7,395, 16,339, 12,705, 23,561 | 0.9 s | 26.2 s |
| every node | 7,264, 16,264, 12,468, 24,004 | 6.8 s | 18.4 s |

With so many cores the disputes were held sooner, so the old drill might have passed too. The pause above is what tests the cause.

The first half was run once more, to read the nodes' logs. It drained in 22.9 s, with no election but the one after the kill. So the two
leaders that were deposed on 7 cores are unexplained. A leader that gets no answer for a second steps down, and starvation would do that.

## The acceptance workloads

At `3fd953e`, several at once on one 32-thread machine: every kind of cheat with 3 coordinators and with 1, the drift workload on
five new seeds, and the crash workload on five new seeds and with 5 coordinators. All passed. Each crash run was confined to 5
cores, for which that workload has 12,550 jobs.

At `eb32196` the same crash runs passed too, but left 0 to 20% of the cheats unnamed, against a limit of 20%. Now it is 0 to 6%.
We think that is the longer wait for answers, which outlasts the workload's pause of 15 s, and did not isolate it.
