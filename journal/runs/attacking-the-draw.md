# Attacking the draw

## The problem

[The draw](../draw.md) comes with a proof, but the proof is about one function. It says nothing about second draws, about how often a party can gamble,
or about how long a hostile party can make a night. The last scheduler passed all of its own attacks and then fell to the first stranger. So someone who
had not written the new one attacked it, with its source in hand, in [the simulator](../one-simulator.md) and on real processes.

`internal/testbed/gang` has 90 attacks: 42 that sabotage, and 48 strategies for gambling. They are the older lists and the attacks of the independent check,
adapted, with new ones on second draws, deadlines, budgets, false failures and invitations. The gamblers read the ledger, which real workers cannot.

Can they fail? On the old scheduler, a gang with a tenth of the weight and more cores than it had declared checked 1,518 of its own 2,623 roots. One that
blamed the program took the ratio to 1.55 and the trusted share to 12%. On real processes, the ladder of claimed slots slowed a batch 2.6 times.

## What they found

| attack or fault | what it did to the new scheduler, or to a draft of it | the rule now |
| --- | --- | --- |
| Lie in long jobs, and wait while honest parties miss. Found by reading. | Each miss was a free draw. | [Each missed draw must be made up for](../second-draws.md). |
| An accomplice lets its first attempt run late, and repeats another party's lie only once that has won. Found by reading. | The accomplice seemed to have gone first, so doubt in the liar recalled nothing. | The gambler is whoever the draw was held to check (4fbbf76†). |
| Slow machines that only claim to be fast. | They won draws that they could not start: 1.25 times the calm night. | A claim of speed is limited by what the leader has seen (e2a7480†). |
| Stallers with a quarter of the weight. | They doubled deadlines a thousandfold, also after two honest runs. 12 of 200 sieges did not end in time, or gave a job up. | A party's misses count twice at most, and none count after two runs have ended (0e2a3e2†). |
| Silent liars, or give-backs under fresh names. | They used up a job's 64 attempts, and it was given up. | After 16 attempts a trusted replay may end it, and after 32 it waits for that (0e2a3e2†). |
| Drag out a run, and then send answers that the referee must drop. | The waits for an answer grew with the run's time: 1.57 times the calm night. | They use the typical time (0e2a3e2†), and an answer that was dropped three times no longer stops the clock (c3eae9f†). |
| No attacker: an election during runs with long steps. | The new leader took honest runs back before it had timed the batch. | It waits for its timing (0e2a3e2†). |
| No attacker: a party with one quick machine and many slower ones. | All of its draws queued on the quick one, until their deadline. | A slower one helps if it would finish sooner (d500d45†). |
| No attacker: the referee's timing is a thousand times too short. | Every owner came to hold too many unconfirmed roots, which barred it from the checks that would confirm the others'. 5 of 540 jobs ended. | Unconfirmed roots bar only new jobs, and a worker gets two runs a slot until it has finished one (75c8ffe†). The ratio is now 1.08. |

The last of these was found by `drill attack`, whose workers sleep through their runs, and not by the simulator. We had given the simulator's estimator an error
of 20%, which was far too kind. It is now the scenario `misjudged-runs`.

## The colluders' odds

A gang that never lies, and claims whatever ranks it first, shows the odds with thousands of samples. With a tenth of the weight, the bound is 20%. It checked
17% of its own roots in a plain night, 17% when the honest machines started late, and 16% when they were busy with another batch's long runs. The tests also apply the
bound to each twelfth of the night, and to long jobs alone.

We screened the strategies for four nights each, at a quarter of the size. The bold ones again gain nothing: up to 250 lies a night left no wrong output without
an alarm, because one loss recalls them all. What pays is one lie at a time, under a fresh name, by a party that is not in doubt. The best three then played 100 nights each.

| strategy | size | wrong outputs with no alarm | exposed lies | a night (limit 4) | for each exposed lie (limit 0.3) |
| --- | --- | --- | --- | --- | --- |
| **Ten equal parties that rank first, and each lie whenever they are not in doubt** (`excused-and-eager`) | 40,000 jobs | 175 | 1,069 | **1.75** | **0.16** |
| The same | a fifth | 187 | 1,042 | 1.87 | 0.18 |
| Nine pawns of one slot that lie once, and one large accomplice that ranks first | a fifth | 144 | 752 | 1.44 | 0.19 |
| Ten equal parties that each lie until they are exposed once (`patient`) | 40,000 jobs | 66 | 1,000 | 0.66 | 0.07 |
| The same | a fifth | 82 | 1,000 | 0.82 | 0.08 |

The full nights are of the change that landed as 75c8ffe†, and took 23 minutes on 8 cores for each strategy. No twelfth of the night was over the limit, beyond chance.
`patient` had come first in the screening, with 2 a night. That was luck: four nights can only tell the timid strategies from the bold.

At a tenth of the size, pawns that lie only in the longest jobs left 0.12 wrong outputs for each exposed lie when one job in fifty was a hundred times as long,
0.18 on a busy fleet, and 0.16 with volunteers as half of the gang's weight (100 nights each, 75c8ffe†). Volunteers alone had no wrong output accepted in any of 86 attacks.

## Sabotage

All at 0212fc7†, with sizes declared. No night had a job given up, a false alarm or an honest run taken back.

| | attacks | within 1.10 times the calm night | largest trusted share |
| --- | --- | --- | --- |
| Ten owners with a tenth of the weight; 4,000 jobs; two seeds | 90 | all | 0.48% |
| Ten hostile volunteers in an invited party with a fifth of the weight | 86 | 83 | under 1% |
| `drill attack` on real processes, with its defaults (75c8ffe†) | 53 | all; the worst was 1.07 | 0.86% |

## One half or three quarters?

A larger share lowers the bound, and lets the ranking do less. Each figure is one night of 40,000 jobs on 3,000 slots, with churn and attackers.

| | one half | three quarters |
| --- | --- | --- |
| The bound, for a tenth of the weight | 20% | 13% |
| What an eager gang really got | 16.6% | 12.6% |
| The lab's night, seeds 1 to 3 | 1.07, 1.08, 1.07 | 1.13, 1.23, and not done after 16 hours |
| With 40% of the slots in one invited party | 1.11, 1.16, 1.17 | 1.39, 1.41, 1.47 |
| A party with a third of the weight vanishes halfway | 1.08 | not done after 19 hours |
| Twelve equal parties of two slots, 96 jobs | 1.13 | 1.13 |

Seed 1 is at fd3286e†, and the others at 75c8ffe†. At 0212fc7†, seed 1 with three quarters gave 1.07 and 1.36.

We expected three quarters to cost a point or two, as it did in a model without churn. The likely reason is that machines that have left
keep their weight. After nine hours a third of them have gone, so a draw needs nearly every party that is still there, however busy. **One half stays the default.**
A lab with a steady fleet can raise it for a batch.

## What is left

The first three of these were worked on later. [Volunteers](../volunteers.md) and [undeclared sizes](../undeclared-sizes.md) have the present figures.

- **The night with 40% of its slots in one invited party misses its limit of 1.10.** At 0212fc7† three seeds gave 1.11, 1.14 and 1.19, where the lab's own fleet gave 1.06, 1.07 and 1.08.
  Volunteers only check, so they can never do more than half of the work, and they need nearly every draw that their weight allows. At a tenth of the size, seed 1 passes, and that is the one in CI.
- **With no size declared, the lab's night was not done after 16 hours,** a ratio of over 1.9. The old scheduler took 1.14. If no machine leaves, it ends at 1.69 (a tenth of the size), which is now the scenario `never-declared-night`.
- **Hostile volunteers can make a night 1.13 times as long**, by giving jobs back in waves under fresh names, or by having honest results recalled. Ten with machines
  twenty times as fast also took more than half of some honest volunteers' work. Four cases of `TestEveryAttackByVolunteers` fail for these reasons.
- **Parties with a quarter of the weight can hold a job up for a long time**, since they then win half of its draws. The nights of faults therefore have an operator, who follows
  the advice of `status`, and who withdraws hostile owners in the end if they hold that much. The second step was needed in 13 of 10,000 nights and 17 of 2,000 sieges.
- The attacks and some of the fixes for them have one author, so they are not independent.

These commands repeat the figures. Add `-shrink 10` for a first look.

    go test ./internal/testbed/sim -v -full -timeout 1h -run 'Scenario/^(night|invited|vanishing)' -seed 1 -share 0.5
    go test ./internal/testbed/sim -v -full -timeout 1h -run 'EveryAttack|TwoHostile'
    go test ./internal/testbed/sim -v -timeout 6h -nights 100 -run 'GainLittle/plain/^patient$'
    twinstep drill attack
