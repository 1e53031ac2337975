# Which worker can take a job, and who gets the room

## The problem

An independent test of the scheduler found nine ways for a batch to wait beside workers that could run it, or for a worker to leave or stay wrongly. None needed a cheat.
Grants, admission tests, staging, `--idle-exit` and `status` each had their own test of whether a job fits a worker, and each asked it of another job: a batch's first, an admission test's, a whole run in place of its leg.
And nothing shared memory and disk between batches: whatever fitted first took it.

The simulator had missed all of this, since nearly all its workers had no limits. `sim.Uneven` now draws fleets and batches of uneven sizes.
Every job that one party could start and another check must end within 20 minutes, and a batch with no run for a minute must have a reason in `status`. Before the changes below, 24 of its first 200 seeds failed. Now 7 of the first 1,000 miss the bound: 67, 229, 559, 648, 709, 947 and 952. Only 559 has been looked into (b2-stress-3).

## What was chosen

- **One test.** Package `fit` says how far a worker gets: no build, too little memory, too little disk, not admitted, not decisive, can check, can start.
- **Asked of the jobs that are left.** `fit.Demand` keeps each batch's smallest remaining jobs. It reads 1,024 jobs at a time, from the last, and reads again only when one that it kept has ended.
- **Reservations** (`schedule/placement/room.go`). One worker of each party keeps what comes free for a job that smaller or less urgent ones of another batch are keeping out. That begins at once for a higher priority or a drawn check, and otherwise after 20 s. Small jobs still run in what is left beside it.
- **No job is started only to strand a disk.** If neither a party nor the referee could check it, it waits unstarted.

## What else was weighed

| Option | Why not |
| --- | --- |
| Give a turn to stage to any worker that is larger than those who have one | The default `--disk` differs on every machine, so the limit on turns would hardly hold. |
| Judge by a sample of the open and next jobs | A rare small job is missed, and a sample that rotates makes orders come and go. |
| Offer the admission test unstaged when a batch stands still | The worker would then be admitted, but each job would still wait a minute for the scheduler to give up on staging. |
| Grant a large job at once, and let the worker wait for its memory, as for a wide one | Disk is freed by other parties' checks, so no deadline could be set. |
| Stop refilling every worker | One job would drain the fleet. |
| Refuse checks too on a worker that keeps room | Two such workers would wait for each other's traces. A worker that stays idle takes them. |

These were reasoned about, and not built.

## A wrong start

The first version of the simulated night failed 122 of 200 seeds, and most of that was its own fault: it gave jobs other programs than their batch listed, so nothing was ever granted.
That showed when a test still failed after its fix. The figure above is from the corrected night, on the old code.
