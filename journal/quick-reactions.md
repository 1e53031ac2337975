# Which quick reactions pay

An earlier study proposed several ways to react sooner to a mishap. We tried each in the simulator, by itself. Figures are means of 100 seeds, unless a count is given, and their errors are 0.02 to 0.05.

## The simulator was too kind

It had 2.15 for `thin_uplinks`, and real processes 2.61. We had guessed that it charged too little for rebuilding a state. The stories of two real nights showed four things, and that guess was the lesser part.

| what it now charges for | median of `thin_uplinks` |
| --- | --- |
| before | 2.15 |
| No program has a limit under 64 MB. So a worker makes, sends and waits for one answer about a state at a time, however small the state really is. | 2.54 |
| An answer has no slot. On a busy machine it takes its time from the runs, and is slowed by them. | about 0.1 more, measured without the row above |
| A worker that has flipped a bit checks the stretch's earlier steps, at a quarter of the speed, before it owns up. | about 0.04 more, likewise |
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

That attempt missed [a fault that `drill disputes` then found](bugs/b3-react-1-a-convicts-party-was-drawn-beside-its-dispute.md): the convict's own party could win the draw. The figures above are from before that fix.

**We then took the rule back,** with that fix. Its last form is in d133d10b. With it, `drill storm` abandoned the dispute of a worker that was answering in 2 of 9 runs.
In the one story that we have, the cheats' owner got two more runs of the job within four seconds, while a lost message held up the first dispute. That dispute then had to give way (`game.Obstructs`), and its liar was named only after one more run.
No result or verdict was wrong. Without the rule, 12 runs in a row passed. That does not prove that the drill can never fail so.
The rule could come back for draws that cannot fall on the convict's party. Until then its gain is lost, and the timings of the hard nights on fb793558 still include it.

## What did not pay

The commit "Keep the reactions that lost" has the code of all these, as a patch. Each figure is the change in the mean, on top of [the quicker link](quicker-link.md) and the rule above.

| reaction | gain | why |
| --- | --- | --- |
| Close a run as soon as its machine has said that it is leaving, and has hung up. | `changing_fleet` 0.00, `many_lost` 0.00 | Three machines give notice, and the wait that it spares is a few seconds. Even if every hang-up counted, `many_lost` gained only 0.03. A restart looks the same, and would lose its run. |
| Draw once for both roots as soon as they differ, so that the third run never waits for a verdict. | `thin_uplinks` 0.00; `few_runs` 0.04 (60 seeds) | The job still waits for the verdict. It had gained 0.09 before the simulator made a worker's answers wait for each other. It would also put the party of every faulty checker in doubt, since its root would be a gamble. |
| Keep an early output through a dispute. | 0.04, and 0.00 with offers | It helps only if the checker was the liar. |
| Give a dispute's first rounds a line of their own on the worker. | 0.02, with offers | They wait behind the upload of an output. That took 3 to 11 s in three of five real disputes, so the simulator may undervalue it. |
| **Compare hashes as they come, and give both sides of a disagreement only the work that nobody else takes.** | 0.03; with offers 0.08. `few_runs` and `late_turn` 0.00. | It is written and has a test. We left it out since the gain is small, and the long simulations of attacks had not been run with it. A check can sign false hashes for nothing, and so idle one honest slot. |

An oracle that held back only the true cheat gained no more than that last rule.

**Why the third run cannot start with the first differing hash.** Only a draw that is held after a root is logged checks that root. If the first is the liar, the true root is the check's, and comes only at its end.
To let an earlier draw count would tell a hostile checker who checks it before it commits, so that it could lie with no gamble. Only a trusted replay can start sooner, and the leader already starts one on such a sign.

## The lab's download

In a fortieth of the large night (seed 1), all but three jobs had ended at 1.26 times the ideal, the download at 1.32, and the last job at 1.34. So today a download that kept up would gain nothing there, and 0.06 once that tail is gone.
Order cannot give that. Nearly a third of the jobs end in the last hour, since every slot ends one, and the lab's link needs 1.4 hours for those whatever their lengths.

In a model of only slots and that link, longest first had 1.22 for the fleet and 1.25 for the download. The best of nine ways to start some short jobs early had 1.22 and 1.24, and a random order 2.0.
We left the order as it is. What would help is to let the lab fetch an early output before it is accepted, and keep it hidden until then. That is not built.

## What stands in the way

`thin_uplinks` has 1.94 in the simulator with these changes, and 1.81 with an early version of offers. The target is 1.4.

| | |
| --- | --- |
| With no cheat and quick links, the night takes 1.40 (60 seeds, with neither offers nor the limit of 64 MB). | So the target leaves nothing for two cheats. |
| An answer rebuilds its state from step 0, on half of a core. With a whole core the night gains 0.10 to 0.15. | Checkpoints are paced by the memory limit, so a run under a minute has none, though its state is a twentieth of that limit. |
| A machine that flips bits needs about 19 s for each answer, one after another, even if it uploads nothing. | We guess that most of that is the check of its stretch. |

Two real nights on each side are too few to confirm a size. On three busy cores, with machines of 0.12 of a core, seeds 6001 and 6004 had 3.93 and 2.23 before, and 2.91 and 2.00 after.
In the first of them, the cheat's verdicts had been 39 s apart, and were now 19 s.
