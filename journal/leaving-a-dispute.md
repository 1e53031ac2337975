# The lab waits for a machine that has left a dispute

## The problem

The simulated miniature of the large night seemed to get worse. Its mean over 60 seeds went from 1.41 at 7e138947 to 1.54 at 08a8c497 and 1.76 at 537188e3, and its worst seed from 1.85 to 6.9.

**The product had not got worse. The simulator had begun to show an old fault.** Since 08bc956c its lab waits for a verdict that is on its way, as `wait` already did. We played each commit with that one rule and without it.

| mean ratio | 60 seeds, no wait | 60 seeds, wait | 400 seeds, no wait | 400 seeds, wait |
| --- | --- | --- | --- | --- |
| 7e138947 | 1.41 | 1.55 | 1.43 | **1.61** |
| 08bc956c, a stricter simulator | 1.48 | 1.60 | | |
| e5f30c8f, one copy of a dispute's state | | 1.53 | | |
| 56531f6b, a check beside a dispute | 1.41 | 1.54 | | |
| 08a8c497, runs that are set aside | 1.41 | 1.54 | 1.43 | **1.61** |
| 537188e3, scheduling | 1.43 | 1.76 | 1.42 | **1.60** |
| error | 0.02 | 0.06 to 0.13 | 0.01 | 0.04 |

With the wait, the medians of 400 seeds are 1.41, 1.42 and 1.39. The step to 1.76 was chance: a few seeds make the mean, and any change to the schedule picks others.

## The cause

An answer is bypassed early only while its job is undecided (`holdsUpJob`). But a dispute goes on after acceptance, and the lab waits for it, since its verdict may recall other results.
So a machine that leaves such a dispute gets the whole time to answer, though the leader knows that it has gone. Only then does a trusted replay name the step.

For the last question about an executable, that time is from 2.5 to about 20 runs. It is longest for a step in the first stretch. The miniature's trial is short, so most of its lies are there: seeds 12 and 15 waited 17 and 18 runs.

A real lab meets this too, and with runs of hours its `wait` returns hours late. No promise is touched. The delay is bounded, and the results and verdicts are right.

## Options

Both bypass the absent side in an executable's dispute, once the other side has answered and a trusted worker could replay the job. They were tried on fb793558, with 400 seeds.

| | mean | worst | trusted work |
| --- | --- | --- | --- |
| Neither (537188e3) | 1.60 | 8.6 | 2.0% |
| As soon as it is away | 1.45 | 3.4 | 2.0% |
| **Once it has left,** as for an undecided job: after 40 s, and half a run more unless its owner is interchangeable | 1.46 | 3.4 | 2.0% |

The second is better, since a mere restart then costs no replay. It must wait for the other side's answer. A witness is called only once nobody is asked, so an earlier bypass would end `wait` before the verdict.

**The second is in the product,** as `holdsUpVerdict`. Written again, it took the mean of 200 seeds from 1.59 to 1.45, and the worst from 6.9 to 2.2. It also acts if both sides have left.
A trusted witness that has left is replaced after the same time, with no suspicion. So whoever can cut trusted workers off uses up a job's four witnesses sooner than before.

## The hard nights

`few_runs` and `late_turn` had also lost about 0.1. That too is [the simulator](quick-reactions.md#the-simulator-was-too-kind). These are means of 120 seeds, with errors of 0.03 and 0.01.

| | `few_runs` | `late_turn` |
| --- | --- | --- |
| 7e138947, and the wait for verdicts | 2.11 | 1.65 |
| 08bc956c, with its one new rule in the product switched off | **2.34** | **1.79** |
| 08bc956c | 2.34 | 1.79 |
| e5f30c8f | 2.33 | 1.79 |
| fb793558, and the second option | 1.96 | 1.67 |

## Wrong guesses

- **That one of four changes to the product was to blame:** e5f30c8f, 56531f6b, 02dfccc5 or b802afb0. None was.
- **That the wait for verdicts changed nothing.** That was measured as a median, on `thin_uplinks`. A median hides a rare long tail, and a mean of 60 seeds cannot size one.
- **That a needless replay beside a third run costs much.** `forecast` does charge a disputed job a whole third run, even if that is nearly done. Without that charge `few_runs` has 1.95 against 1.96, and the trusted share falls from 9.5% to 9.2%. `thin_uplinks` and `late_turn` keep their ratios. We left it.

## What stands in the way

The rule does nothing if no trusted worker can run the job, or for a step function. A liar that stays online and keeps silent also still gets its whole time. We did not read the seeds that remain above 2.
