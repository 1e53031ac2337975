# With no sizes declared, a night with departures never ended

Ids: known-23

State: the hang is fixed. The odds with undeclared sizes are open

Found by: the known issues

The rest was fixed later: [a new owner needs a size](../required-sizes.md).

## How it showed

The modelled night, with no sizes declared, no operator, and 5% of the machines leaving each hour, had 50 of 4,000 jobs open after 48 hours. It had been left out of the scenarios.

The same entry says that small hostile owners can then win every draw.

## Cause

Half of the owners had left, so no draw could be held. That is [liveness-4](liveness-4-absent-weight.md).

## Fix

The referee stands in for the missing weight.

The odds are no bug of the draw. With no sizes declared, colluders' share is their share of the owners, and the bound holds for that share. The coordinators know no better number: slots are only a claim, and weights that grew with confirmed work were [beaten by colluders](../undeclared-sizes.md). We did not make `--slots` compulsory, because that would turn away equal owners, who lose nothing without it.

**An attempt on the odds.** With no sizes to go by, the draw was held among all of the owners, and not among the better half. Colluders then cannot win *every* draw, but ten beside five honest owners still win 9 in 14.
At a tenth of the size, `never-declared-night` went from a ratio of 1.34 to 5.81, and its trusted replays from 8% to 22%. `deserted-night` went from 1.39 to 4.96. That was not committed. A lab can have it with `--draw-share 1`.

**To require `--slots`** was weighed again, and not built. It would turn away every script that adds an owner without it, 38 of our own tests among them. Nor can a refusal wait until it is needed: while owners are added, nothing shows whether they are equal.
An operator who answers it with `--slots 1` has the same odds as now, and smaller budgets.

**A second attempt** left the draw alone, and had the referee replay a job if no owner that vouched for it had a declared size. Three such rules were built on f83be944, and played in the simulator with seed 1.
There were 1,000 jobs, 6 trusted slots, six honest owners with 32 slots each, and one with 2. The gang was 20 owners with one slot each, who always lied. Each cell has the ratio without the gang, and then the wrong outputs that the gang had accepted. All of those got alarms.

| such a job is replayed | no size is declared | only the small owner's is | only one large owner's is |
| --- | --- | --- | --- |
| never, as now | 1.17, 470 | 1.22, 455 | 2.43, 381 |
| one time in 20 | 1.29, 438 | 1.46, 457 | 2.33, 450 |
| if any party has a weight over 1 | 1.17, 470 | 16.2, 0 | 3.98, 0 |
| always | 16.5, 0 | 16.2, 0 | 3.98, 0 |

A sample gains nothing. The other two rules stop the wrong outputs where they apply, but only by moving the night to the trusted workers, as `--trusted-share 1` does. Neither was kept, because **honest batches that end today would never end**.
With four honest owners, one declared, and a trusted worker with too little memory for the job, 50 jobs take 5 minutes now. With the milder rule, 41 still waited for a replay after 24 hours. To accept a job when no replay can be had would leave those jobs as they are now, and was not built.
That rule also does nothing for a cluster that declares no size, and punishes the operator for declaring the first. The stricter one fails `never-declared-night`. Both pass `undeclared-night`, whose operator declares the large owners within an hour and a half.

No rule can make the odds follow sizes that it has not been told. Ten colluders with one machine each can claim whatever ten large honest owners would. All else that the coordinators see of an owner is its confirmed work, and weights by that were beaten.

## Test

The scenario `deserted-night` in `internal/testbed/sim`. At a tenth of the size, seeds 1 and 2 ended after 24 and 17 hours, with no wrong output and no job given up. It was not played again without the fix, nor at full size.

`TestEveryJobEndsInANightWithNoOperator` draws nights with mixed run lengths, batches, options, sizes, memory, disk, cheats and absent parties. Every job must end and none be given up. No honest owner may be suspended, no honest run may time out, and `status` must give a reason whenever nothing runs.
Its first 150 seeds found the second case of [liveness-10](liveness-10-queued-run.md), and a wait for a quicker worker that `status` did not explain. Seeds 1 to 1,800 then passed.

`TestKnownBugManySmallUndeclaredOwnersWinEveryDraw` in `internal/protocol/ledger` shows what is left.

## Cost

That night is slow, with ratios of 2.86 and 2.05. Trusted replays were 0.90% and 0.04% of its work. Since every member of a pair is heard, seed 1 has a ratio of 1.40, and 11.7% of replays.

## Attempt to break it

An independent tester read the argument at 7214b2c. The bound does hold for the colluders' share of the owners, and the threat model says so. But that share can be most of the weight, so the second half of the entry is a limit that remains, and the README now lists it. The same tester played 250 simulated nights with no operator, in which machines were killed and replaced under new names. Many had undeclared sizes, and the two that stood still were [break-liveness-1](break-liveness-1-stuck-debts.md).

Another read the attempt on the odds, on 18ce5f0, and did not play its nights again. **The argument holds for claims:** no rule can know a size that nobody has told it or shown it. Two things fall short of a proof.

- The attempt did not fail. It ended "every draw", which is what the entry says, and was dropped because it was four times as slow. It would still leave colluders 9 draws in 14.
- One weighting by confirmed work was beaten, by colluders who confirmed each other. Weights by work that the referee has checked itself were not tried, though rented machines could earn those too.

Also left to try: refuse an owner with no `--slots` unless the operator has said once that all owners are equal. That would turn away nobody who says so. Promise 2 does not depend on any of these.

An independent tester, on 707707ae, read the argument against requiring `--slots`. No rule can know a size that it was not told, so **that part holds**.
The case against requiring it is one of convenience, and not a proof: it would stop an operator from leaving sizes out by oversight.
