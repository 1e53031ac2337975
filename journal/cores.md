# A job of several cores runs on any worker

## The problem

An MPI job asks for cores, and everything in the scheduler counted one slot for a job. Four such jobs on a worker with four slots would have taken sixteen of its owner's cores.

## Who may run it

| option | |
| --- | --- |
| Only workers with enough slots, as Slurm does | Not built. The parties that have only small machines stay in a draw's total, or colluders with the only large machines would win every draw. So the referee would stand in for them, and a fleet of laptops could run nothing. |
| **Any worker. One with fewer slots gives it all of them, and the ranks take turns.** | Chosen. The root is the same, so the weights, the cut and the odds do not change, and no job waits for a size. |

A worker that claims one slot gets a deadline that is as many times longer as the job has cores. That costs only time. If it then loses the run, its owner is charged all the cores.

## How it gets its slots

| option | |
| --- | --- |
| Wait until a worker has enough free slots | Not built. Among narrow jobs that never happens. |
| Start at once, and let the system share the cores | Not built. A worker with `--slots 4` would use seven cores of its owner's sixteen. |
| Start on the free slots, and widen as more come free | Not built. It would leave no slot idle, but a run is told its cores only when it starts. |
| **Grant it when one slot is free. The worker keeps each further slot for it.** | Chosen. Its clock stands still while the runs ahead of it are in time. |

## Figures

These are from the simulator (`cores_test.go`), with runs of about a minute and one seed. No run was wasted, and no worker was suspected.

| slots of the workers | jobs | ratio to the ideal |
| --- | --- | --- |
| 4, 4, 4, 4 | 24 of 4 cores | 1.06 |
| 8, 8, 8 | the same | 1.02 |
| 1, 2, 4, 4, 8 | the same | 1.10 |
| 4, 4, 4, 4 | 200 of one core, and then 2 of four, which ended after 4.2 minutes | 1.05 |

We first charged a run's cores to its owner's budget while it ran, whatever slots it took. Four workers of one slot then needed 1.34 times the ideal for jobs of eight cores,
because one run overdrew each budget. A run that is under way now takes up only its slots, and that night takes 1.09.

The referee times a job with its ranks in turns, and the leader divides that by the cores. Real programs gain less than that, so the first estimate is too short until the fleet has finished some runs.
