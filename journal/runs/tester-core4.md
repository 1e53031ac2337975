# A fourth independent test of the core, and the promises checked again

The core is the nodes and their replication, the ledger, scheduling, disputes, recalls, audits and workers. The tester wrote none of the code.
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 335. All is on 50c21cca, but where c9746981 is named.

## The check of the promises

The kit in `check/` was used as it stood, with the seed 104441. It played 184 scenarios and controls, once each: 22,686 jobs, 71,974 calls, 3,157 faults and 6,597 fault verdicts.
To save time, the last 41 were played by a second call of `run.sh`, and the rules were called by hand on the first 143. `spoil.py` and `doctor.py` were not run, and nor were the six scenarios that must be named.

155 held, 28 broke a rule of `rules.py`, and one could not tell (`mid_run_drift_flipped`, as before).
**No wrong result was accepted for a job that an honest worker had been given, no honest worker was blamed, and no verdict named a wrong step.**

| rows | result |
| --- | --- |
| B1, B15, B16, D1, D39 | **Broken** in five `old_images_*` scenarios, by old images of every machine or by new machines (known-44, known-26). |
| B6 | **Broken** in the kit, by silent liars, lies found after acceptance and liars whose disks were wiped or rolled back (known-27, checker-1). Six cases under random faults were looked into, and each liar had lost its disk. Also broken by core4-2 and core4-6. |
| B7 | **Broken**, as promise 2 allows. Colluders had 122 wrong outputs accepted. |
| B4, D20 | Held in the kit. **Broken** by core4-5. |
| B14, D9, D26, D27 | Held in the kit. **Broken** by core4-1 and core4-7. |
| D11 | Held in the kit. **Broken** by core4-2. |
| D25 | Held in the kit. An audit's answer is false in core4-4. |
| D34 | **Broken** in `lost_directory` (clients-15). |
| D54 | **Broken** in `false_length` (known-37), and by core4-3. |
| D55 | **Broken** in `all_machines_lost_bare` (known-11). |
| B18, D53, D63 | Not checked. |
| all others | Held, which means only that no counter-example came up. Known issues that the kit does not reach were not staged. |

**One rule of `check.py` failed in `storm`, and it seems too narrow.** "A batch receipt fits only the real files" wants every receipt to exit 0 once the waits have returned. Three exited 3, and rightly said that an output was being checked again.
Four more cheats were convicted in the 25 s after the last wait, and their results were recalled. So the rule can fail now and then on a sound system.

## The finds

Each was shown on unchanged programs, at least twice, and its script passes without the trigger.

| id | class | what happens | on c9746981 |
| --- | --- | --- | --- |
| core4-1 | WRONG | A liar that is refuted in silence has nothing recalled that it ran under an earlier name with the same key. `wait` exits 0 and `report` says `yes` for a wrong output. | passes |
| core4-7 | WRONG | The fix of core4-1 goes by present keys, so it misses that liar if its disk is wiped after the lost gamble. | **shows** (found there) |
| core4-5 | PROMISE | Two silent liars use up a job's 64 attempts in under a minute, while honest workers are online and busy, or cut off. The job is unresolved for good, though it has a trusted replay. | **shows** |
| core4-2 | PROMISE | A refuted liar that comes back and answers gets no verdict, if the honest machines have left. This repeats checker5-1. | passes |
| core4-3 | WRONG (pay) | A leader whose clock is behind dates runs into a period that has ended. Its figures change, and the next period lacks that work. | not run |
| core4-4 | PROMISE | Every audit says that a job was not replayed, if its trace was wrong, its output right, and a party delivered that output. | not run |
| core4-6 | PROMISE | A power cut on a faulty machine loses a short run's trace, so it gets no verdict. A cut soon after enrolment loses the worker's key too. | not run |

## What else was tried

- **Power cuts, which earlier checks on one machine had left out.** Each process had its own ext4 on a loop device, which was shut down with nothing more written. There were 15 runs of 90 s under load, on one node and on three, with about 4,600 jobs.
  Cuts hit the leader, all nodes, workers or everything, also twice in a row, after a wipe, and with a follower paused. Some disks were frozen, and in five runs processes ran on for a moment on the dead disk. Three runs had large submissions, and one of them had snapshots sent.
  No confirmed write, batch or blob was lost, and in six runs that compared them the three nodes gave the same answers. The only rule that broke was B6's. In each of the nine cases that were looked into, the liar had lost power.
- **58 episodes with a random fleet, lab and operator, and a checker of the tester's own** (43 on 50c21cca, the rest on c9746981; about 8,900 jobs, 20,000 calls and 700 faults; one node or three).
  They began with two colluders alone, and 278 wrong results were accepted. They had chains, labs, a native step function and its module, moved and suspended owners, trusted workers, drained pools, drops, lost outputs and small disks.
  No result changed, no right result without a parent got an alarm, no honest worker was blamed, no node crashed, and the closing audits left no wrong result without an alarm.
  Two episodes had not settled after 75 s, and so had no closing audit. In one, only one party could run the jobs. In the other, disputes were kept open for a refuted worker that was away, as they should be. Two others had jobs end after 64 attempts, which led to core4-5.
- **Read:** the ledger, roster, scheduler, referee, traces, API, report, worker, both sides of the conversation, most of the replica, and the ledger's changes up to c9746981.

## Leads that there was no time for

All are from reading, and none was run.

- `accounts` skips a batch that was submitted after the period's end. If a fast clock dated the submission, its runs may be in no period.
- core4-5 with honest machines only: two that drift alike, or that give every run back, while the sound ones are busy. The 128 draws may be used up in the same way, by lapses of many busy parties.
- An exposed silent machine is kept from ending recalls only under the name that was exposed.
- A liar that is refuted in silence within a recall is not exposed. Its other results are not recalled, and it can go on ending recalls. The protocol says the first half of that.
- A worker that is trusted after it has run a job can be that job's trusted replay too. The result then rests on one machine.
- Results that rest on a replay by the nodes' own pool are in no list, so a conviction of the pool recalls nothing. `report` should still say `check-first`.
- With thousands of parties and many batches, the rankings in one plan might pass the limit of a proposal.
- If the operator suspends an owner that was once spared, the nodes log that it was suspended for a verdict. That was seen once.
- Not tried: power cuts with five nodes or a bucket, workers' clocks, waits of an hour or more, and a night at full size.
