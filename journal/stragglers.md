# Stragglers, and the second promise

**Replaced**, first by [one lease and one hedge](leases.md), and then by [one deadline](deadlines.md). On a fleet with many small batches, the trusted replays that
we chose here settled a quarter of all jobs. Now a late run goes on, its job is drawn again, and no replay races it.

## The problem

The end of a batch waited for nobody: a queued attempt moved to an idle machine, and a slow run was raced by a backup. But
who is slow is known only from what workers claim, and who is idle is theirs to choose. So two colluders could take the place
of an honest, live, advancing worker. [A first fix](runs/review.md#backups-and-the-second-promise) covered small batches alone.

The simulator now has colluders who are honest and very quick until the batch has nothing left to start, and it counts an
honest worker from its grant. Under the old rules they and the other gangs had a wrong result accepted in 16 of 3,000 seeds.
In four of those the honest attempt was itself only a backup.

## The options

| option | |
| --- | --- |
| Say that the pair is whoever starts, and keep moving queued attempts | It narrows the promise to fit the code, and a run can have started before the leader hears of it. |
| Move only within one owner | The promise is about a worker, and one hacked machine of a large owner would do as the accomplice. |
| Judge slowness against a trusted machine's time | Colluders cannot move that, but an honest Raspberry Pi would still lose its place to them. |
| Keep backups, and replay every job that one wins | Safe, but then the backup adds nothing: the replay and the partner are two owners already. |
| **No backups. A trusted replay is the only thing that overtakes a run** | Chosen at the time. |

The ledger already refused to accept while an attempt was under way, unless a replay vouched. So the fix was to delete: races,
moves and their three fields. The colluders now win none of 5,000 seeds (59e2b2e; its parent has the backups).

They had one more lever. A lease grew with the usual run time, so claiming a tiny one cut it to 10 s, which is less than one
step of a program that was added with a long `--step-limit`. The lease is now never under twice that limit.

## The price

Replays are few, so they must not be spent on attempts that are merely in a queue. One is started only for a job that is due a
whole run after half of the fleet has fallen idle, latest first.

We expected the tail to suffer everywhere. These are from the real ledger and dispatcher over modelled machines, with no
network, 13 jobs or more a machine, and runs that vary by 15%. A rogue is 20 times slower, or vanishes near the end with its queue full.

| fleet | replay slots | ratio with backups | with replays only | replays |
| --- | --- | --- | --- | --- |
| 32 alike, runs of 0.33 s | 12 | 1.009 | 1.009 | 0 |
| the same with 2 rogues | 12 | 1.008 | 1.005 | 8 |
| 3,000 alike, a night of 17 s | 3 | 1.045 | 1.048 | 0 |
| the same with 6 rogues | 3 | 1.113 | 1.089 | 12 |
| 3,000 of speeds 1 to 2 with 60 rogues, a night of 23 s | 3 | 1.141 | **1.610** | 77 |
| 100 alike, runs of a minute | 3 | 1.023 | 1.023 | 0 |
| the same with speeds 1 to 4, and 4 rogues | 3 | 1.053 | 1.051 | 4 |

Queues are measured in time, so they drain together, and moves had been gaining next to nothing. The loss comes when stragglers far
outnumber the replay slots. Then a vanished machine costs its lease, and a slow one its run. `machine trust` adds slots. A queue that
was filled on a wrong guess of the run time also stays where it is, and so does every straggler of a program that no trusted machine can run.

On a real cluster, the night with faults at 2% of its size was timed alternately on 8 cores of a very busy machine, with two seeds.
From 99% to the last job took 0.7 and 1.1 s before, and 0.5 and 0.9 s after. From 90% it took 3.7 and 4.6 s before, and 4.8 and 6.0 s
after, in nights of 73 to 80 s; at that load we cannot tell the difference from noise. The coordinators' CPU did not rise.

`drill load` with 300 workers gave 3,360 and 4,011 jobs/s before, and 3,719 and 4,117 after, by turns on that busy machine.

**We had underrated one price.** Under [the third check](runs/independent-check.md#the-third-check-on-separate-machines), with many small batches
on saturated workers and a cheat vanishing every second or so, some batch is always at its end. Trusted replays then settled a quarter of the jobs, where
they had settled 4%. The pool is bounded, so that costs the coordinators' spare cores and no more. In the night on 100 VMs they settled 15 of 40,000.
Most of those races were of attempts that only [awaited their turn](taking-turns.md).

## What the rehearsal found

The first version failed a short rehearsal of long runs: 277 of 353 runs were thrown away. The drill paces its workers and not the
coordinators' pool, so one replay of 3 ms became a new leader's usual run time, and then every run was a straggler. Three things changed.

- Replays do not count toward a batch's usual time.
- A queued attempt is not raced until it has been watched for one run. We think, but did not see, that a new leader's first guess
  about a queue set off the first replay.
- Nothing is queued behind a run that has never been timed. That had always been meant, but the guess ran down with the clock, and
  moves had hidden it.

The same drill, unchanged, then threw nothing away with 200 workers and with 600 (runs of 60 to 84 s, one run each).
So did 3,000 workers with runs of 150 to 210 s, at 0.72 of a core for the coordinators.

## What a review found

With backups gone, only a race ends a run that keeps creeping forward, and two old limits on races had become ways to hold a job for
good. A job with eight attempts was never raced, so six stallers could clear the way for a creeper. And no machine raced a job that it
had tried before, so a lone trusted machine that lost one replay never made another. The bound is now eight runs at once, in a job's
first 32 attempts, and a trusted machine may try again. Past 32 attempts a creeper still needs `machine quarantine`, or a deadline.

## The first version: timeouts and the tail are two things

A timeout that is short enough for the tail brings suspicion on honest machines, and one that is long enough for them
ruins the tail. So a lease is generous, and a straggler is handled apart: once its batch has nothing left to start, an
attempt that is still queued moves to a machine that will get to it sooner, and one that is running is raced.

The first version let both runners of a race commit. [The simulator](simulator.md) found what was wrong with that. Later,
moves went, and [only a trusted replay may race](stragglers.md).
