# One simulator, and one list of attacks

This replaces the three tools of [attacking the scheduler](runs/attacks.md).

## The problem

There were two simulators. `sim` ran the real planner and the real conversations through every kind of fault, on a few jobs. `night` ran
40,000 jobs, with a hand-written worker that talked to the ledger directly. Both told the scheduler the true time of a job, where a real
node estimates it from a few steps. Attacks were written three times: as tricks in `sim`, as behaviours in `night`, and as tactics in `gang`
for real processes. Only seven attacks were in all three.

An independent check then beat the scheduler in ways that these tools could not show. One needed a wrong estimate of a run's time. Others had
to be written twice, once for `night` and once for real workers, before anyone could believe them.

## The options

| | for | against |
| --- | --- | --- |
| keep the hand-written worker, and drop the real one | fast: the lab's night took 63 s | The faults that `sim` finds are in the planner and the conversations, so those assertions would be lost. |
| one cluster, and a choice of two workers | fast, and loses nothing | It is still two modelled workers, and every attack needs code for both. |
| **the real planner everywhere** | Whole nights pay for admission tests, reports and signatures, as real ones do. An attack can change only what a real worker can change. | It is slower. |

We built only the third (c11970d†). What made one list possible is that a real worker and a simulated one have the same two seams: the planner
hands out runs, and it sends reports. A `gang.Host` sits on both seams. It decides when a run ends and what comes of it, and it rewrites the
reports. The simulator drives it from its event queue, and the drill from timers. Attacks that read the ledger are marked as spies, and only
the simulator plays them.

The estimator moved to `referee.Time`, which takes a clock (2c5dd00†). The simulator advances that clock by the steps of the job, with an
error of up to 20%. On its first run with a batch whose first job crashes, the old scheduler timed out 499 honest runs of 500 and left 45 of 100
workers under suspicion, which neither old tool had ever shown.

## What it cost

We expected the merged code to be clearly smaller, and it was not. The three packages had 4,241 lines with their tests, and 4,224 after the merge.
The second worker and the second event loop went, but the host, its adapter for real workers and seven new scenarios came. With that, the drill can
play every attack that needs no spy.

A run costs about a millisecond to simulate, of which signatures and traces are half. The lab's night went from 63 s to about 4 minutes on a busy machine, and a
tenth of it takes 17 s. Nearly half of the 4 minutes is the scheduler itself. So plain `go test` plays only small nights, and CI plays the large ones at a tenth of their size.

A node that is alone and never crashes reads the log's own ledger in place of a replica. Without that, every entry is applied twice.

## Where each assertion went

| before | now |
| --- | --- |
| `sim`: the auditor at every entry; fencing; replicas agree; no trace freed early; promise 2 from the grant; no endless admission tests | unchanged, and now checked in large nights too. Promise 2 stops counting an honest run once it is late or its owner is suspended, and a new check requires that a late root is still heard. |
| `sim`: no honest timeout in fair weather; every job ends; none given up; bounded log | in `Run` and `Siege`. Some jobs now wait for the operator by design, so these nights [have one](runs/attacking-the-draw.md). Entries that only log the time do not count toward the bound. |
| `sim`: a seed replays; planted bugs are caught | unchanged |
| `sim`'s 10 tricks | the list. `Siege` now draws from all of it. |
| `night`: a seed replays; the report counts wrong outputs | `TestAScriptReplaysExactly`; scenario `only-colluders` |
| the real night, declared and not: a ratio of 1.15, and no harm | scenarios `night` (now 1.10) and `undeclared-night` |
| blind pairing costs at most one more run | unchanged |
| a server recovers from an outage; preparing holds up no batch | scenarios `server-outage` and `preparing-for-ever` |
| two hostile owners among 40 machines: 1.25 times the calm night | the same test, at 1.10, with sizes declared and all of the drill's attacks |
| 15 sabotages: a ratio of 1.25, no harm, nobody starved | `TestEveryAttackByATenthOfTheWeight`: 1.10 times the calm night, for every attack |
| no wrong output without an alarm, in all of those | the same where no colluder lies. Where they do, the draw's bound, since none at all would be luck. |
| 30 gambles: 2 a night, and 0.15 for each exposed lie | `TestColludersGainLittle`: 4 and 0.3, which follow from [the new draw](draw.md) |
| an accomplice follows at most 13% of first roots, at any hour | twice the gang's share, at any hour and in long jobs, in every night with a gang. The strategies are `watching-*`. |
| declared sizes keep the first draws fair: 0.15 | the same test, at 0.3 |
