# Which quick reactions pay

An earlier study proposed several ways to react sooner to a mishap. We tried each in the simulator, by itself. Figures are means of 100 seeds, unless a count is given, and their errors are 0.02 to 0.05.

## The simulator was too kind

It had 2.15 for `thin_uplinks`, and real processes 2.61. We had guessed that it charged too little for rebuilding a state. The stories of two real nights showed four things, and that guess was the lesser part.

| what it now charges for | median of `thin_uplinks` |
| --- | --- |
| before | 2.15 |
| No program has a limit under 64 MB. So a worker makes, sends and waits for one answer about a state at a time, however small the state really is. | 2.54 |
| An answer has no slot. On a busy machine it takes its time from the runs, and is slowed by them. | about 0.1 more |
| A worker that has flipped a bit checks the stretch's earlier steps, at a quarter of the speed, before it owns up. | about 0.04 more |
| The lab waits for a verdict that is on its way, since that may recall what it has. | no change |
| **all four** | **2.62** |

`late_turn` went from 1.64 to 1.79, and the real median is 1.79. The other three are now too hard: `few_runs` has 2.33 against a real 2.14, `changing_fleet` 1.86 against 1.61, and `many_lost` 2.47 against 2.22 (40 seeds each).
Uploads can now be stopped, too. A real liar still costs more than a simulated one, since it starts again if its program exits before its chosen step.

The new timing also showed a fault. A run that was granted just as its worker's link became crowded was taken for crawling when the worker came back, and was replayed. That happened in 9 seeds of 12 of one test, and now in none.

## Check a root beside its dispute with a convict

A job drew no third run while its two roots were in dispute, since nobody knew which to check. But most of a cheat's disputes are still open when its first verdict comes, and its word then counts for nothing.
So the other root is now checked at once. The convict's root still blocks acceptance until it is refuted, and the draw is an ordinary one. A convict could already bring this position about by keeping silent.

It takes `thin_uplinks` from 2.71 to 2.52, `few_runs` from 2.24 to 2.20 and `late_turn` from 1.77 to 1.76 (60 seeds each for those two).

**An independent attempt to break it.** A reviewer played 2,000 audited games with and without it, in which sides were barred and reinstated in mid-dispute. All ended rightly, with 6.0 attempts for a job against 5.7. It found no new draw for colluders.
