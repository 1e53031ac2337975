# The draw is made in the ledger

## The problem

[Blind pairing](blind-pairing.md) is worth only as much as the chance that a liar's accomplice gets to check the lie. Our last scheduler
set that chance with [tickets](tickets.md), and it was beaten once as a draft and again after it had landed. On 1fffd0c:

| attack | result |
| --- | --- |
| An accomplice gives back 1,024 jobs, so that only the lies are left for its tickets. | It drew 488 of 489 lies. 156 to 256 wrong outputs had no alarm. |
| Two liars work while the honest machines are still starting. | 523 of 540 outputs were wrong, and `report` said that the batch could be trusted. |
| No attacker: 96 jobs on 12 equal machines. | Half of the fleet was idle for the last four run times, while second attempts waited for their tickets. |

The odds came out of 600 lines that also had to keep the fleet busy. Each mend closed one trick, and gave no reason to think that it was the last.

## The choice

Split the two tasks. The scheduler ranks the parties by when they would finish, and may believe anything that they say. The ledger takes the
best-ranked parties until they hold half of the weight, and draws one by weight. Only the operator sets the weights. The function that does this has 30
lines, and its comment has the proof that colluders with a share *s* win with a chance of at most 2*s* (80eea65†, 97faf59†).

| question | options | chosen, and why |
| --- | --- | --- |
| Who makes the random number? | The leader, with the ledger checking the result. Or the ledger, from the entry's seed. | **The ledger.** A leader that knew the winner could grant the job in the same entry, which saves about 10 ms. But then the odds would also rest on the scheduler never dropping a draw whose result it dislikes. |
| What of the party at which the half is reached? | It counts with its whole weight, or only with the part that is needed. | **Only that part.** The bound is the same, the worst-ranked party is drawn less often, and `report` can state one exact number. |
| What of a party that has failed the job? | It leaves the total. Or it stays in the total, and ranks last. | **It stays.** If it left, each honest failure would raise the colluders' share. And with two parties, one timeout would leave nobody to draw. |
| Which root is a draw for? | All that stand, or one. | **One.** The weight that may check a root depends on whose root it is, so a draw for two roots has no single bound. The price: a third run no longer starts during a dispute, but after it. |
| May a job start if no draw could be held for its root? | Never. Or only if that is so for every party. | **The second.** We first built "never". A fleet then did nothing until half of it had passed admission, and three of our own tests that start one worker hung. The budget already limits what a lone party can take. |

The scheduler learns who won only from the next entry, so all the draws of one entry share one ranking. One ranking therefore serves for only an eighth of the fleet's slots, and a wave of roots is drawn over several entries.

## What it gives, and what it costs

All in the simulator, with declared sizes, on 5342c58† with the change that limits claims of speed (e2a7480†). [Attacking the draw](runs/attacking-the-draw.md) has the attacks, and later figures.

| | tickets (1fffd0c) | the draw |
| --- | --- | --- |
| The lab's night, with churn and attackers | ratio 1.07 | 1.062 |
| The same, when a party with a third of the weight vanishes halfway | not measured | 1.052 |
| 96 jobs on 12 parties of two slots | 1.29 (on real machines, from idle slots) | 1.127 |
| 36 jobs on 12 parties of one slot | 1.02 in 18 of 20 seeds | **1.15 to 1.18** |
| A tenth of the lab's night, with no size declared | 1.14 (the whole night) | **over 1.9** |
| 50 short jobs behind a large batch, beside stallers and slow machines | 17 s | 5.9 s |

Two things got worse, and both follow from the bound. Tickets were spaced evenly, so twelve equal machines got exactly three checks each; a draw is random, so one of them
usually gets a fourth. And with no sizes declared, every owner has the same weight, so the many small owners are drawn for most checks and become the bottleneck.

A third cost is not in the table. A job that fits only on machines with less than half of the weight now waits. Two of our own tests were of that kind, and now declare sizes.
`--draw-share` lets a lab trade odds for that.

On real processes:

| | tickets (1fffd0c) | the draw |
| --- | --- | --- |
| `accept volunteers --scale 0.6`, timed alternately on an idle machine (cf5ee92†) | ratio 1.287, 1.287, 1.325 | 1.150, 1.164, 1.163 |
| `drill load --workers 3000`, timed alternately on an idle machine (108ab16†) | 7,335, 7,435, 7,659 jobs a second | **5,585, 5,592, 5,560**, and twice the latency |
| `accept silent` in full, on 32 busy cores (2c89322†) | not measured | ratio 1.16, coordinators 1.2% |
| `accept small_batches` in full, on 32 busy cores (2c89322† and e2a1aca†) | not measured | **coordinators 3.2% and 3.7%**, where the limit is 3% |

A profile of `small_batches` shows no single cause. The referee's timing of three jobs in each batch takes 16% of the coordinators' time, planning 11%, and applying the log 11%. [What the scheduler costs](scheduler-costs.md) has what was done about that, and about `drill load`.

## How it is tested

`draw_test.go` tries 3,000 random fleets and rankings, with repeated and missing parties, and finds five planted bugs. The exhaustive search of one job now has draws, missed
deadlines and lapses among its moves. It keeps its own record of the draws, and finds six bugs that were planted in the ledger's rule.
