# Doubt: how often a party may gamble

This replaces the credits and excuses of [recalls](recall.md), and [probation](probation.md).

## The problem

The draw lets colluders with 10% of the weight win at most one gamble in five. That is 0.25 wrong outputs for each lie that is exposed. To stay
under 4 a night, they must be held to 16 lost gambles. The old rule did not do that, by its own arithmetic. Ten owners had one gamble each to begin with,
earned 8 more with a night's 8,000 results, and could save up 30.

Invitations made it worse. A volunteer can take a fresh name for every gamble, so counting by owner limits nothing. Counting by party means that one bad
volunteer has every other volunteer's results run again.

## Only one side gambles

The party whose root is checked has to lie before the draw. The party that is drawn knows already whether it is looking at an accomplice's job, so it risks
nothing, and it can start nothing. We had been charging both. The rule now looks only at the first:

- A party that loses a gamble is in doubt for its next 2,500 results. Nothing can be saved up. Ten parties with 8,000 results lose at most 13 gambles in
  their first night, which is 3.3 wrong outputs, and 3 gambles in each night after that.
- A result is recalled only if the root that was checked came from a party in doubt. So the scheduler can make doubt cost nothing, by giving that party
  second attempts.
- The doubt reaches back to the moment that the lost gamble was committed, in place of 256 results. That covers a wave of any width, and little else.
- An invited party is always in doubt, and is given no first attempts. So it needs no count of exposures, and its volunteers need no shared history.

Two strategies were played for three full nights each, by ten parties with 10% of the weight (ad38009†). Gambling whenever they were not in doubt, they lost 32
gambles and left 6 wrong outputs without an alarm. Hiding behind a clean party's late attempts, they lost 42 and left 1. So few nights show that the count of gambles is
near the arithmetic, and say little about the odds.

## What an honest bit flip costs

A modelled night of 40,000 jobs on 3,000 slots, half of them with five large owners. Eight runs flip a bit, chosen at random. The figures are the runs beyond
two for each job, for three seeds or two. With no flips there are 41.

| rule | extra runs |
| --- | --- |
| credits and excuses (7ffc212†) | 2,733, 1,981, 1,355 |
| doubt, where a party in doubt still starts jobs (729a835†) | 4,053, 5,837, 2,391 |
| it only checks, and the doubt reaches back to the grant (an early form of 97faf59†) | 2,770, 2,492 |
| **it only checks, and the doubt reaches back to the commitment** (4fbbf76†) | 1,757, 1,979, 1,598 |

So the stricter rule costs about what the old one did, which is 0.3% of a night for each flip. It does so only because the scheduler cooperates. The first two
rows ran on the old scheduler, and the last two on the new one.

The scenario `bad-hardware` has far more flips: one in 1,000 runs, on any machine, in a tenth of the night. The operator reinstates each machine within five minutes.
That night took 1.26, 1.23 and 1.28 times as long as one with no flips (9e08ada), nearly all for recalls. With no reinstating, one seed took 1.64 times as long.

## What it costs that volunteers only check

A party with a share *v* of the fleet then needs 2*v* of the second attempts. That is just what a draw from the best half can give it, with nothing to spare, and it
is idle until the night's first roots are in. This is the modelled real night at half its size, with 40% invited
(`go test ./internal/testbed/sim -full -shrink 2 -run 'Scenario/^invited-night' -seed 1`, at 4fbbf76†):

| volunteers | ratio, two seeds | idle slots |
| --- | --- | --- |
| **only check** | 1.118, 1.107 | 9.8%, 8.8% |
| start jobs too, and nothing is recalled for it. This is unsafe, and shows the most that could be won. | 1.080, 1.082 | 6.6% |

Later work on the scheduler brought the first row to 1.091 and 1.095 (ad38009†). We guessed that it would help to rank volunteers first whenever they have an idle slot.
It did not: 1.097 and 1.091.

The second row is a change of two conditions, in `InDoubt` and `MayStart`, and was not committed. These safe forms of it were rejected on paper:

| | why not |
| --- | --- |
| Treat an invited party like any other. | One bad volunteer has some 1,200 results of the others recalled, and can do so again under a new name after each 2,500. |
| Let a volunteer earn its own gambles. | A core does 27 runs a night. A price that honest volunteers can pay would sell a gamble for ten runs. |
| Recall a sample of what volunteers start. | At one in ten, each hostile party still keeps about four wrong outputs. |

## Three holes in the first version

Each has a test in `exposure_test.go`. The first was found while writing the rule, and the others once the draw had landed.

| attack | the rule that allowed it | now |
| --- | --- | --- |
| On seeing a gamble lost, get the machine convicted by a lie as a checker. | A convicted machine's further exposures cost its party nothing. | Every lost gamble starts the 2,500 again. They do not add up, so a broken machine costs no more for spoiling many runs. |
| Lie as the second root, while an accomplice's first root stands. If the draw is won, the accomplice lets its own root fall. | A lie was no gamble while an earlier root stood against it. | A root is a gamble if a draw was held to check it (4fbbf76†). |
| A clean party takes first attempts and lets them go late. The party in doubt starts them again. An independent check found this one. | The gambler was the voucher with the earliest grant. | The same. |

## Probation

A new name used to get less work for a month after a conviction. That never stopped a name that was enrolled beforehand. Now doubt belongs to the party whatever
its names, and an owner whose machines are all convicted has no weight until the operator gives it back. So probation went, with four fields of the records.
