# An independent check under faults

The check ran several times, and this is its story in order. [The latest check](final-check.md), on 3e35aad, has a file of its own, and
[the promises](promises.md) lists what was checked, and how.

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
| A stepped clock ended batches early | Deadlines now count the leaders' monotonic time ([dispatch](../batch-deadlines.md)). |
| Jobs waited minutes for workers that had vanished | The allowance for congestion ignores elections, and is not given to a worker that has hung up. |
| Submits took 3 s at a node that was cut off | After 2 s out of touch, a node turns clients away at once. |
| A leader with a slow disk keeps leading | Left as it was at first. It now [stands aside](../slow-disks.md). |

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
that outlast their jobs. It has a unit test, and has not been through this check. The other findings cost time only. [Vanished workers](../vanished-workers.md)
and [slow disks](../slow-disks.md) say what became of them.

## On one machine

A second check, also made from the documents and the binary alone, runs 1, 3 and 5 nodes on one machine, and adds what the campaigns had
left out: colluders, audits, both-wrong, tokens, backups, a lost majority, large files and a lab's own programs. Its first runs broke
none of the five promises, and found these.

| finding | what was done |
| --- | --- |
| Colluders took the place of an honest worker whose attempt was still queued, and two wrong results were accepted. | Only a trusted replay may now overtake an attempt ([stragglers](../stragglers.md)). |
| A backup with a damaged manifest was restored. | It is refused ([silent answers](silent-answers.md), as are the next three rows). |
| `status` gave the wrong reason for a batch that fits no machine. | It names the memory. |
| A repeated `submit` ignored new options, and an audit skipped jobs, both in silence. | Each now says so. |
| A cancelled audit, and a restored node among old disks, gave bad advice. | Both corrected. |
| An audit under a used name passed off the old answer as its own. | It is refused. |
| A dead worker held a batch's last job for 47 s. | The batch [goes round it](../vanished-workers.md). |

## The third check on separate machines

An independent check, made from the documents and the binary alone, ran both campaigns in full on commit c551e04, on 10 VMs, with the same
faults, seeds, workload and limits. Each ran once, on clusters of 3 and 5 nodes. **No promise was broken.** The first campaign had run just
before on be39b8c, and broke none there either.

| | first campaign | second campaign |
| --- | --- | --- |
| client calls | 63,951 | 28,028 |
| accepted results, all equal to the reference | 166,994 (248,858) | 73,442 (88,629) |
| outputs downloaded and hashed | 287,439 | 136,592 |
| fault verdicts, all deserved, with evidence that verifies | 5,431 | 2,847 |
| drift verdicts, all on drifters | 2,813 | 1,185 |
| **promises broken** | **0** (1) | **0** (0) |
| all jobs ended after the last submit, 3 / 5 nodes | 11 / 13 s (36 / 18) | 11 / 23 s (9 / 4) |
| all disputes closed too (the limit is 120 s) | 51 / 39 s (37 / 20) | 40 / 43 s (62 / 93) |
| longest batch | 243 s (94) | 183 s (100) |
| longest batch of three jobs or fewer | 58 s (20) | 21 s (21) |
| accepted results that rest on a trusted replay | 26% (0.8%) | 23% (4.2%) |

In brackets is each campaign's last full run: 70d2ddc for the first, and 4327072 for the second. The VMs differ between runs, and their
processors by up to a factor of two, so the fall in accepted results cannot be laid to the code. The checker caught 16 of 16 doctored records.

The longest time with no result accepted, over both campaigns and both clusters:

| fault | longest stop |
| --- | --- |
| one coordinator loses power or is killed | 1.7 s |
| one coordinator is paused | 2.0 s |
| one coordinator is cut off from all, or from its peers; or the cluster splits in two | 1.8 s |
| one coordinator is deaf or unheard | 2.0 s |
| one coordinator's disk is slow / full / old or wiped | 1.6 / 1.5 / 1.2 s |
| every coordinator's disk is slow | 4.4 s |
| clocks step by up to three days | 0.9 s |
| 5% / 20% packet loss | 0.9 / 2.9 s |
| every coordinator loses power for 3 s | 5.4 s |
| the same for 2 s, just after a wipe, with 5% packet loss | 5.9 s |
| no majority for 15 s | 16.4 s |
| an old disk, so that the cluster must wait 14 s for a missing node | 15.9 s |
| the workers' disks fill, or they lose their traces | 0.7 s |
| every worker loses power for 3 s / is paused for 15 s / is cut off for 18 s | 3.9 / 7.1 / 18.1 s |

- **Trusted replays now settle about a quarter of the jobs: new.** That is 12 to 16% of the work. In a sample, 93% of them raced a worker's
  attempt. This workload is many small batches on saturated workers, so some batch is always at its end, where stragglers are raced.
- **Jobs waiting minutes for vanished workers: gone for short jobs, but not for long ones.** While leaders were deposed every 10 to 18 s, one
  job of 200,000 steps held its batch for 190 s, and several others for over 100 s. Probably each election restarts the timeout on a dead worker.
- **Disputes outlasting their jobs: better, but not gone.** The last one closed 20 to 40 s after the last job.
- **A stepped clock ending batches early: still gone.** Five batches were open when the leader's clock jumped past their deadline. None ended early.
- **A slow or cut-off follower delaying submits: gone.** The slowest of 532 submits and cancels took 1.3 s (before: 11 s).
- **A leader with a slow disk keeps leading: gone.** Another node took over all four times.
- The full-disk message now names the right node. Honest workers are still shown as suspect for about 10 s when their disks fill, and
  often as offline for 2 to 5 s after an election. Nobody was blamed for either.

Both states were looked into afterwards, and left as they are; the runbook now explains them. A worker whose disk is full gives its attempts
back, and that earns suspicion whatever the reason given, or a worker could pick its jobs. The workers shown as offline seem to be those of
a node that fell silent: a new leader answers after a second, and they wait at least two before they move. With 3 nodes and 12 workers on a
busy machine, killing the leader showed none as offline, twice. Pausing a leader that had 7 showed 6 as offline, the last until 6 s after
the pause. Pausing one that had none showed none.

## The third check on one machine

On `c551e04`, with a new seed, **the check failed in two places, and both were its own mistakes.**

- It called an audit's alarm false, since that job's output was right. But all four who signed the root had confessed the same lie, which had
  faded by the last step. The alarm said that only the trace differed, as designed; no document had explained that, and the threat model
  now does. The check now derives the alarms that are due from the reference and the confessions, and allows none more or fewer.
- One doctored record went uncaught, because the doctoring had removed nothing from that record.

Someone who had not written the two changes reviewed them, found them at least as strict, and corrected one slip: a machine that commits
a root twice is named once. The same seed was then run once more, and **no promise was broken** in any of the 14 parts. Its three storms
made 12,633 calls, and had 19,130 results accepted and 1,101 verdicts. All 34 doctored records were caught.

Every acceptance workload kept the promises on that commit too, on new seeds: each kind of cheat with 3 nodes and with 1, drift, both full
nights, the crashes at their full 80,050 jobs, and the three BOINC loads. In the load where four owners share one fault, which is beyond
the promises, 2 of 90 results were wrong.

## The final check on separate machines

An independent check, made from the documents and the binary alone, ran both campaigns in full on commit 790f358, on 10 VMs. The faults,
seeds, workload and limits were unchanged. Each campaign ran once, on clusters of 3 and 5 nodes. **No promise was broken.** The checker
caught 16 of 16 doctored records in each. The figures in brackets are from c551e04. VMs differ in speed by up to a factor of two, so
small changes may be noise.

| | first campaign | second campaign |
| --- | --- | --- |
| faults | 49 | 24 |
| client calls | 66,555 | 33,540 |
| accepted results, all equal to the reference | 170,755 | 84,130 |
| fault verdicts, all deserved, with evidence that verifies | 6,154 | 3,857 |
| drift verdicts, all on drifters | 3,076 | 1,561 |
| results that rest on a trusted replay | 23% (26%) | 22% (23%) |
| longest batch | 137 s (243) | 193 s (183) |
| longest wait for a batch's last job | 96 s (190) | 142 s (161) |
| all jobs ended after the last submit, 3 / 5 nodes | 11 / 20 s (11 / 13) | 16 / 27 s (11 / 23) |
| all disputes closed too (the limit is 120 s) | 25 / 60 s (51 / 39) | 44 / 53 s (40 / 43) |

- **Trusted replays still settle over a fifth of the jobs** in this workload of many small batches. That is 12 to 14% of the work. In a
  sample, 94% of them raced a worker's attempt. The new rule that a queued attempt is no straggler made little difference here.
- **Long jobs still wait for dead workers while leaders change, but less often for minutes.** One batch waited over 100 s for its last
  job, against seven before. An attempt on a worker that lived 25 s took up to 87 s to time out, and one job drew three such workers in turn.
- **Disputes still outlast the last job**, by 14 to 40 s (20 to 40).
- **Pauses in service are about the same.** A fault on one coordinator stopped acceptances for at most 2.2 s (2.0), a power loss on all of
  them for 4.8 s (5.9), and 15 s without a majority for 16.2 s (16.4). Two were longer: 8.2 s (4.4) with a slow disk on every coordinator,
  and 1.7 s (0.7) with a full disk on every worker.

These campaigns do not cover colluders, forged messages, tokens or backups, and no job in them ended as both-wrong.

## The final check on one machine

On `790f358`, with a new seed, the unchanged check ran once, and **no promise was broken** in any of its 14 parts. Its three storms made
11,923 calls, and had 16,894 results accepted and 1,052 verdicts. All 34 doctored records were caught.

Every acceptance workload kept the promises on that commit too, on new seeds: each kind of cheat with 3 nodes and with 1, drift, both full
nights, the crashes at their full 80,050 jobs, and the three BOINC loads. In the load where four owners share one fault, which is beyond
the promises, 4 of 90 results were wrong.

## After the draw and the jail were rebuilt

An independent check again had only the documents and the binary. It wrote ten scenarios, and recorded what clients sent and got back while nodes and workers were killed, paused, cut off,
wiped and rolled back. On cf5ee92† and 25b1a43† the five promises held over 14,668 jobs. It found one promise of the documents broken: a backup silently lacked the outputs of a batch that was
dropped while it ran, if a node failed too. Such a backup now fails and says why (1b61c29†). Four untrue sentences were corrected.

We ran its scenarios again, unchanged, on 2c89322†. All ten passed, with 5,398 jobs, 89 faults of nodes and 94 of workers.

That kit was never committed, and was lost with [the commits of that time](../README.md).

## After commands, threads and runs to the exit

A new independent check, again from the documents and the binary alone, is now in [check/](../../check/README.md). Most of its jobs are executables in the jail.

| where | commit | jobs | result |
| --- | --- | --- | --- |
| one machine, with 58 faults of nodes and 55 of workers | 3d69304 | 1,839 | No promise was broken. Every wrong output came from two registered colluders, and got an alarm. No verdict took more than 4 rounds. All 37 doctored records were caught. |
| the same kit, unchanged and with a new seed, after one more change to the scheduler; 117 faults | 443238a | 2,934 | No promise was broken, and all 37 doctored records were caught. |
| ten VMs, with power cuts | 24737ae | 1,215 | Void after 175 s. One node's VM was lost for good, and the plan then wiped a second node. The cluster rightly stopped, so 117 jobs never ended. No rule of safety had failed until then. |
| ten VMs, with power cuts | 43c44b8 | 2,570 | Every job ended correctly, and the evidence of all 96 fault verdicts verifies. A cheat's VM was lost before its record was copied, so 9 verdicts could not be matched to a confession, and the checker fails the run for that. |

It found one wrong output that was accepted. Fortran opens its inputs with `O_CREAT`, and the jail made an empty file where the trial had not read one. Such a job now fails by name (a025c79).
It says that a job which appends to such a file, creates it exclusively or removes it is still told that there is none. It also found that a cheat with no `step=` lies only within the
length of the program's trial, so the kit now has a long trial and a cheat that lies on the last step.

The kit was changed after it failed, and somebody who had not written it read the list of those changes, and its scenarios. Four mended its own mistakes: jobs of no steps, two doctored records that no rule judged,
and a crash on a missing record. A flaw that it could not catch made the rule for promise 5 stricter. Two changed a set-up, and no rule. The colluders' first jobs were so short that the referee barred both
before any wrong result was accepted, which left nothing to recall. And an invited party of only cheats, all convicted, held so much weight that recalls waited for the operator, as the threat model says they will.
Each invited party now has one honest volunteer.

It does not check speed, the odds of the draw, escapes from the jail, MPI, large states, roles, audits, full disks, buckets or upgrades.
