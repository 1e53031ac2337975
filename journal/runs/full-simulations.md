# The target nights, simulated at full size

    go test ./internal/testbed/sim -v -timeout 0 -targets -seed N -run 'Targets/^NAME$'

In these nine nights no job was given up, no wrong output was accepted, and there was no false alarm. **All miss their ratio.**

| night | commit | target | seeds 1, 2 and 3 | idle, % | trusted work, % |
| --- | --- | --- | --- | --- | --- |
| `lab` | 30e5ddbe | 1.07 | 1.078, 1.074, 1.079 | 4.9, 4.5, 5.0 | 1.10, 1.09, 1.09 |
| `lab-replaced` | 30e5ddbe | 1.12 | 1.128, 1.125, 1.124 | 9.5, 9.3, 9.2 | 1.03, 1.08, 1.06 |
| `large` | fe8e7298 | 1.35 | 1.438, 1.436, 1.414 | 25.8, 25.7, 24.5 | 1.22, 1.23, 1.26 |

A lab's night takes 8 minutes to play. A large one takes about an hour of one core, and 13 GB. So those were begun before the last changes to the ledger and the scheduler, which concern silent liars and cancelled jobs.

## Where the large night's time goes

A tenth of it had given 1.32 to 1.38. We expected the full one to be worse, since it has ten times as many chances of an unlucky last job, and it is.

The ideal is about 8 h 6 min, so the target is 10 h 56 min. **After 11 hours only 22, 5 and 9 of the 100,000 jobs were open.** They took another 25 to 39 minutes, which is nearly all of the miss.
After 10 hours, 6,424, 888 and 4,020 were open.

With seed 2, one of the last jobs lost three machines, and each time an heir went on. In another a volunteer was lost, and a trusted worker began its finish an hour after the check had ended.
That job's delivery was then passed over as late, and a third party ran it all again. We did not find out why either took so long.

## Under attack

`large-attacked` on fe8e7298 gave no result. We stopped it after two and a half hours. At its tenth simulated hour all jobs had started, and 39,928 were open.

## On a0b6ae58

These are seed 1, on one shared core of a busy host. The large nights could not have ended in the time that we had, so we played a quarter of each (`-shrink 4`). No job was given up, and there was no false alarm.

| night | target | ratio | idle, % | trusted work, % | |
| --- | --- | --- | --- | --- | --- |
| `lab`, in full | 1.07 | **1.111** | 6.4 | 1.12 | |
| a quarter of `large` | 1.35 | **1.398** | 23.3 | 0.93 | After 10 hours 270 jobs were open, and after 11 hours two. |
| a quarter of `large-attacked` | 1.75 | 1.444 | 22.4 | 1.50 | Colluders won five outputs, and each got an alarm. |

The last job of `large` had four ranks and took four hours. It lost three machines, and each time an heir went on.

**The lab's night is worse than its 1.078, and the simulator is the likely cause.** Its last three jobs waited 19 to 37 minutes for an opening, in a run of 15 minutes. That night's jobs only stand for executables.
Each answer is charged half of the leader's *allowance*, which is for a worker with no checkpoint, and since 08bc956c that is doubled beside a run.

| half of `lab` | seeds 1, 2 and 3 |
| --- | --- |
| a0b6ae58 | 1.101, 1.099, 1.104 |
| be490d0e's scheduler, with answers charged from the checkpoints that a state of 100 MB has | 1.067, 1.085, 1.081 |

That charge is 8e4ff6a2. It is not on the main line, since it changes every simulated test with such jobs, and those were not run with it. e1b49f9c, after it, holds the attacked night to 1.75.
