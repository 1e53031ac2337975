# A second independent test of the core, and the promises checked again

The core is replication, the ledger, scheduling, disputes, verdicts, recalls and workers. The tester wrote none of the code.
Every node and worker was a process of its own, on one machine that was overloaded throughout.

## The check of the promises

The kit in `check/` was used as it stood. Its list has the saved promises word for word, and four more. No scenario was played twice on one commit.

| commit | seed | scenarios | jobs | calls | faults |
| --- | --- | --- | --- | --- | --- |
| ace4183 | 83117 | all 94, and two controls | 17,266 | 50,178 | 955 |
| 66b669e | 84211 | 50 that are about the core | 10,537 | 24,417 | 310 |

Every scenario finished. In neither pass was a wrong result accepted for a job that an honest worker had been given, an honest worker blamed, or a wrong step named, and no node crashed.
`check.py` noticed all 52 flaws that could be planted in the first pass's records. `spoil.py` was not run.

| rows | result |
| --- | --- |
| B1, B15, B16, D1, D39 | **Broken** when every disk is old (known-44), on ace4183. Those scenarios were not in the second pass. B16 is also broken by core2-4. |
| B6 | **Broken** in both passes. On ace4183, 1,119 lies got no verdict at their step: 774 by checker-7, and the rest, by their scenarios, as known-27 and checker-1. |
| B9 | **Broken** in both passes by checker-7: 774 and 103 disputes were abandoned. See core2-7. |
| B7 | **Broken**, as promise 2 allows. Colluders had 39 wrong outputs accepted in seven scenarios of the first pass, and each got an alarm. |
| D55 | **Broken** by a restore on another machine (known-11), on ace4183. |
| B4, D56 | Held in the passes. **Broken** by core2-4, and B4 by core2-3 too. |
| B3, D10 | Held in the passes. **Broken** by core2-6. |
| D9, D26, D27 | Held in the passes. **Broken** by core2-1, -2 and -5. |
| B18 | Checked in part: two nights of 40,000 runs, but of 300 steps and on seven workers. |
| B20 | Held, by reading. |
| D53, D59, D63 | Not checked. |
| all others | Held, which means only that no counter-example came up. The kit does not reach the README's other known issues. |

## The finds

Each was shown on unchanged programs, at least twice, and its script passes without the trigger. The last column is from one run on b3d3bee.

| id | class | what happens | found on | on b3d3bee |
| --- | --- | --- | --- | --- |
| core2-4 | CRASH | One machine flips a bit in a lab's native step function. Its verdict kills the coordinators, and they die again at each start. | ace4183 | passes |
| core2-6 | BLAME | A bad trusted machine gives a wrong root in an audit, twice, and does not answer. The true root is refuted, and both honest owners are suspended. | f797134 | passes |
| core2-1 | WRONG | A third colluder confirms a wrong result in its recall, and is then exposed as a silent liar. Its own run keeps the result from being recalled again. | ace4183 | passes |
| core2-2 | WRONG | `report` says `yes` for a wrong output whose three workers are all convicted. | ace4183 | passes |
| core2-5 | WRONG | A colluder that one lab has exposed confirms its accomplice's wrong result in another. | f797134 | passes |
| core2-3 | HANG | Over 64 jobs for each slot that fit no worker keep the batch's smaller jobs from starting. | ace4183 | passes |
| core2-7 | PROMISE | The cause of checker-7, with a script. A worker is sent 256 questions at a time, but the clocks of all run, and the allowance for the queue shrinks as it drains. A slow liar that answered steadily had 2,850 of 3,000 disputes abandoned. | 66b669e | **shows** |

The three of class WRONG each take three colluders, so none breaks promise 2.

## What else was tried

- **Power cuts** (ace4183; 93 cuts, 780 jobs; one node and three). Each process had an ext4 disk of its own, which was shut down with no flush, so unsynced writes were lost.
  All nodes were cut at once, also with all workers, and again while starting. Nothing confirmed was lost, and nobody honest was blamed. One lie lost its verdict.
- **Hung and dead disks** of a leader, a follower and a worker (8 faults). A new batch ended within 3 s each time. A node with a dead disk exits, and says why.
- **Rotten traces and inputs on honest workers** (D16), while they ran and between a kill and a restart (2,014 faults, 858 jobs). No honest worker was blamed. Four lies lost their verdicts; in the one that was read, the honest side could not answer.
- **Two nights of 40,000 short jobs** under faults (ace4183, b3d3bee), each with a conviction that recalled over 4,000 results. Every rule held.
- **69 episodes of 45 s with a random fleet, lab and operator** (ace4183, f797134, b3d3bee). They had labs, native and WebAssembly builds, volunteers, small disks, chains, audits, drops, retries, lost outputs, and lies at the first and last steps.
  Twelve were on a build that was patched against core2-4. No process crashed, and no wrong result passed an honest worker. Four were not whole 200 s after all was mended: three were in the 15 minutes that a refuted liar has to come back, and one is the first lead below.
- **Read:** the ledger, roster, scheduler, referee, both sides of the conversation, the worker, the report and the vote gate. So were most of the ledger's fixes up to b3d3bee.

## Leads that there was no time for

- Seen once, on b3d3bee: only one worker had the disk to start a job, and batches with `--draw-share 1` could not be checked. Other batches then started about one job a minute, for over three minutes, and `status` gave no reason.
  Probably the stranded traces filled that worker's disk, as the cost of liveness-3 allows.
  **Since then:** staged in the simulator, and fixed but for the smallest disks ([leads-2](../bugs/leads-2-stranded-traces.md)).
- A replay is still taken at its word if the accepted root's outline has gone with a dropped batch. One flipped bit should then refute a right result. It takes a day to stage.
  **Since then:** staged and fixed ([core2-6](../bugs/core2-6-silent-replays.md)).
- Colluders who stage a drift verdict on the *true* root would mark every holder of that root as a drifter for good, a trusted worker too. It needs a hostile worker of one's own.
  **Since then:** staged and fixed ([leads-1](../bugs/leads-1-drift-staged-on-the-true-root.md)).
- An honest worker with a long backlog of questions should be silenced as in core2-7, and get suspicion.
  **Since then:** a test of the scheduler showed it, and it was fixed with [checker-7](../bugs/checker-7-backlog-of-disputes-abandoned.md).
- While a refuted liar is away, its honest witnesses keep their traces for 15 minutes. That could fill small disks.
  **Since then:** not run, and not changed. The wait ends by itself.
- The backlog of recalls, which came with e94e8b0, was only read. No test here had a worker with enough results to need a second part for certain.
  **Since then:** tests of the ledger reach a second part. No real processes have.
- Not tried: jumps of the clock, and waits of an hour or more.
