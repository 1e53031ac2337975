# An independent check under faults

An independent check, made from the documents and the binary alone, recorded what clients sent and got back while machines
failed, and held the record against 22 promises. It ran on 10 VMs (24 cores), with a 3-node and a 5-node cluster side by side, so
that each fault hit both. Each cluster had 4 submitters, 14 readers and 8 honest workers, which were kept saturated (about 130 jobs
a second). About 0.8 short-lived workers a second joined, of every misbehaving kind, and vanished after 25 s. One job in 20 had a
64 x 64 or 256 x 256 grid. Speeds vary by up to a factor of 2 between VMs. Each campaign ran once.

| | first campaign | second campaign |
| --- | --- | --- |
| commit, seed, time under faults | 70d2ddc, 1, 13 min | 214bfdd, 2, 6 min |
| client calls | 74,509 | 33,609 |
| accepted results, all equal to the reference | 248,858 | 93,159 |
| outputs downloaded and hashed | 405,902 | 172,650 |
| fault verdicts, all deserved, with evidence that verifies | 6,114 | 3,210 |
| drift verdicts, all on drifters | 5,841 | 1,784 |
| most rounds | 4 | 4 |
| time for all jobs to end after the last submit, 3 / 5 nodes | 37 / 20 s | 93 / 59 s |
| **batches ended before their deadline** | **3** | **1** |

**One promise failed: a step of the leader's clock ends jobs before their deadline, for good.** All others held: no confirmed submit
was lost or partial, no line changed, no read went backwards, every wrong step was named exactly, and no honest worker was blamed.
No submit or read gave up. The checker caught 16 of 16 doctored records.

The table gives the longest time without a new acceptance, as clients saw it. About 0.5 s is the resolution, and means no stop.

| fault | 3 nodes | 5 nodes | promises |
| --- | --- | --- | --- |
| power loss on each coordinator in turn | 0.9 s | 1.0 s | held |
| power loss on all coordinators, off for 3 s | 3.8 s | 4.0 s | held |
| power loss on all workers, off for 3 s | 3.2 s | 2.8 s | held |
| each coordinator isolated, the leader too | 2.8 s | 2.9 s | held |
| one-way partitions, both directions, the leader too | 2.9 s | 2.6 s | held |
| one coordinator cut from its peers only (5 nodes: followers) | 2.3 s | 0.7 s | held; many submits took 3 s |
| two coordinators cut from the other three VMs | 0.6 s | 4.5 s | held; a submit took 8 s |
| no majority for 15 s | 15.5 s | 15.5 s | held |
| workers cut off for 18 s | 13.1 s | 13.0 s | held |
| workers paused for 15 s | 9.2 s | 14.3 s | held |
| the leader paused for 10 to 18 s | 2.7 s | 1.8 s | held |
| 5% packet loss | 1.5 s | 0.8 s | held |
| 20% packet loss | 2.3 s | 2.7 s | held; a read took 14 s |
| slow disk (20 operations a second) on a follower | 0.9 s | 0.8 s | held; a submit took 9.5 s |
| slow disk on the leader | 7.2 s | not hit | held; it kept leading |
| slow disk on all coordinators | 3.0 s | 4.8 s | held |
| full disk on a coordinator (3 nodes: the leader too) | 0.8 s | 0.6 s | held; 4 of 6 nodes stopped with a clear message, 2 ran on |
| full disks on all workers | 0.6 s | 1.6 s | held; honest workers were suspect for some seconds |
| workers lose their traces | 0.6 s | 0.5 s | held |
| a coordinator wiped, the leader too | 0.6 s | 0.5 s | held |
| a coordinator rolled back by 2 minutes | 0.4 s | 0.5 s | held |
| one node down, then another dies and a third is rolled back | 15.5 s | 13.3 s | held; it waited for the dead node |
| 5% loss, and the leader killed | 1.7 s | 0.9 s | held |
| 5% loss, a node wiped, and power loss on all 2 s later | 3.6 s | 4.3 s | held |
| 5% loss, and power loss on all workers | 1.0 s | 1.5 s | held |
| workers' clocks 3 days fast or slow; a follower's 5 minutes slow or 3 days fast | 0.7 s | 0.6 s | held |
| the leader's clock 5 minutes fast, or 3 days fast or slow | 0.7 s | 0.6 s | **failed on 3 nodes**: 119 jobs in 4 batches ended early |

The worst case was a batch with a deadline of an hour, submitted while the clocks were slow. It ended within a second, when they were
put right. The 5-node cluster showed no such case, which may be chance: it needs a batch with a deadline to be open at that moment.

Two more results cost time only:

- In the second campaign, jobs whose workers had vanished waited for minutes. Open disputes climbed to 145, a batch of three jobs took
  172 s, and one job waited 111 s for a new attempt in a cluster that was healthy for nearly all of that time. The likely cause is
  the timeouts' new allowance for congestion, which can reach a minute. The two campaigns had different faults, so this is not isolated.
- While one follower is slow or cut from its peers, submits keep taking 3 s.

Not covered: colluding cheats, forged messages, token scopes, backup and restore, the override for a lost majority, and the scale
targets. No job ended as both-wrong, so that outcome was not exercised.

## What was done about it

| finding | fix |
| --- | --- |
| A stepped clock ended batches early | Deadlines now count the leaders' monotonic time ([dispatch](dispatch.md#deadlines)). |
| Jobs waited minutes for workers that had vanished | The allowance for congestion ignores elections, and is not given to a worker that has hung up. |
| Submits took 3 s at a node that was cut off | After 2 s out of touch, a node turns clients away at once. |
| A leader with a slow disk keeps leading | Left as it was at first. It now [stands aside](slow-disks.md). |

## The repeat

An independent check repeated the campaigns on commit 4327072, on 10 VMs, with the same faults, seeds, workload and limits. Each ran
once. The VMs came ten minutes late, so **only the second half of the first campaign ran** (disks and clocks). Its first half (power loss,
partitions and pauses, one node at a time) was not repeated. Later commits were not checked.

| | first campaign, second half | second campaign |
| --- | --- | --- |
| client calls | 32,374 | 31,745 |
| accepted results, all equal to the reference | 75,181 | 88,629 |
| outputs downloaded and hashed | 146,585 | 163,022 |
| fault verdicts, all deserved, with evidence that verifies | 2,149 | 2,515 |
| drift verdicts, all on drifters | 1,446 | 1,792 |
| **promises broken** | **0** (before: 1) | **0** (before: 1) |
| all jobs ended after the last submit, 3 / 5 nodes | 11 / 10 s (36 / 18) | 9 / 4 s (93 / 59) |
| all disputes closed too (the limit is 120 s) | 67 / 47 s (37 / 20) | 62 / 93 s (93 / 59) |
| longest batch | 154 s (94) | 100 s (281) |
| longest batch of three jobs or fewer | 148 s (20) | 21 s (173) |

Earlier figures are in brackets; those of the first campaign cover both halves. The checker caught 16 of 16 doctored records.

- **A stepped clock ending batches early: gone.** Eight batches, on both clusters, were open when the leader's clock jumped past their
  deadline, and none ended early. One with a deadline of 20 s spanned three steps of three days, and ended after 20.1 s.
- **Jobs waiting minutes for vanished workers: much better in the second campaign, but not gone.** In the first, a batch of three jobs
  took 148 s across several elections, which probably each restart the wait. Disputes now outlast their jobs: one closed 93 s after the last
  submit, with no fault in force. Trusted replays rose from 0.7% to 4.2% of accepted results.
- **A slow follower delaying submits: not gone.** 16 of 122 submits and cancels took 3 s or more, and one took 11 s.
- **A leader with a slow disk keeps leading: not gone.** Nothing was accepted for up to 9.6 s.
- The full-disk message no longer repeats itself, but it names a healthy peer's address. The brief spells in which workers are shown as
  suspect or offline were not examined again.

Since then, a job that has ended no longer waits out each vanished side in full (`a2f31e6`), which should shorten the disputes
that outlast their jobs. It has a unit test, and has not been through this check. The other findings cost time only. [Vanished workers](vanished-workers.md)
and [slow disks](slow-disks.md) say what became of them.
