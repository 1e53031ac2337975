# Finish a lost run, and do not repeat it

## The problem

A worker that is lost may have been a job's only honest one, so a trusted worker replayed the job from its start. In the simulated lab night, 5% of the machines leave each hour.
Its 29 trusted slots fell hours behind, and the ratio was 1.50 to 1.56, against a target of 1.07.

Some trusted work cannot be avoided. The other members may lie in any step that the lost one did not sign, and on average that is half of the run:

    trusted slots / fleet = departures an hour x hours in a run / 2

For that night it is 0.63%. We paid double.

## The options

Workers sign a prefix as they go. The question was what a trusted run of the rest should count as.

| a finish is | what it needs | why not |
| --- | --- | --- |
| a trusted replay | nothing more | Two colluders can make up the state that it starts from. |
| the rest of the lost attempt, whatever root it gives | Disputes and blame that are split at the end of the prefix. A second opinion before a finisher is blamed. A rule for when its root stops paying the debt. | Most of the traps that we found on paper come from this. It spares a replay only where a lie or a flip meets a lost machine. |
| **a proof of a root that a whole run has committed** (add6587d) | One comparison. Any other end leaves the job to a replay. | Chosen. The finish has no root of its own, so it is never asked, disputed or blamed. |

Only the last was built. We also left out handing a state over from a checker that is still running. A first that is lost at *x*, its check, and the remaining 1 - *x* take two runs, as a healthy pair does.

`Close` replaced `Revoke`, `Fail` and `Lapse`. We had meant it to replace `Miss` too. But until some run of a job has ended, a late run cannot be told from a long job. To close it
would leave nearly all of a long, healthy job to a trusted worker. So a late run still goes on, with another beside it. A rerun by the same worker has become one case of an heir.
We deleted the rules for runs that went on after acceptance, and the leader's audit that ended them.

We had also hoped that the rules would shrink. They grew by about 500 lines: 800 were added, and 300 deleted.

## What it gained

All figures are simulated, with seed 1 unless two are given: `go test ./internal/testbed/sim -targets -run Targets`. An opening is charged for rebuilding the state from a checkpoint, for packing it, and for its upload. For the lab's job that is about seven minutes.

| night | target | before | now | trusted work before | now |
| --- | --- | --- | --- | --- | --- |
| the lab's, in full | 1.07 | 1.50 to 1.56 | **1.12** | 1.8% | 1.3% |
| the same, if machines that leave are replaced | 1.12 | 1.85, in full | **1.37 and 1.20**, at a tenth | 1.8% | 1.3 to 1.4% |
| a tenth of the large night | 1.35 | 4.05 | **over 2.36** | 21% | 4.0% |

**All three miss.**

- **The lab's night** has done its ordinary jobs at 1.06, of which the jail is 0.03. That is the floor. The rest is the losses and drifts of the last wave, each of which waits for an opening and a finish, or for a replay.
- **With replacements,** the trusted slots are still too few. They are 0.99% of the fleet, and the floor is 0.93%: 0.68% for losses and 0.25% for drift. Short prefixes and hostile workers take the rest.
  By that sum the night needs 35 to 38 slots. We did not run it in full. A tenth has only three, so it is noisy.
- **The large night** was cut off by the simulator's limit of 18 hours, with 9 of its 10,000 jobs open. All but 160 were done at 1.33. Hostile workers get their share of the four-hour jobs, and witnesses
  leave while they rebuild a state. Hostile workers cause about two thirds of the trusted work.

The simulator changed too:

- It now starts the large night's longest jobs first, as the API does. So 4.05 and 21% are not comparable with the new figures.
- The time for an answer stops while a worker rebuilds a state, with no bound, where a real executable has a bounded allowance. Before that, the lab's night took 1.14. A fortieth of it takes 1.129 either way.
- Shared checkpoints cross no shared link, and their folder never fills. A bucket is assumed to add 30 Gbit/s.

The scheduler's `sweep` fell from 47% of the simulator's time to 12%.

## The search

The exhaustive search got the moves first: closing after a true or a false prefix, opening, a sound or a faulty finish, heirs and a cancel (`-search closings`, 57,000 positions).
`closingBugs` in the simulator's `planted_test.go` plants 14 mistakes, and the search finds each.

| trap | planted as |
| --- | --- |
| Closing is final. | An heir keeps the draw for its prefix. A draw counts for a prefix that was never finished. |
| A finish is no replay. | It satisfies `Replayed`. It gives the opener's root, whatever it came to. |
| Blame stops at the end of the prefix. | A worker is blamed for later steps. Any root overrules a prefix. |
| A false prefix is a lost gamble. | It is never judged. It exposes nobody. A cancel spares it. |
| One finish pays one debt. | The longer prefix speaks for the shorter. |
| A prefix earns nothing. | It is paid. |
| A bad finish or heir pays no honest debt. | A finisher loses its trust, and its finish stays. A refuted heir speaks for the leaver. |
| A finisher does not answer for its state. | It is suspected when it times out. |

The search has no clock and no budgets, so the simulator's `finish_test.go` and `pace_test.go` have the others: a state that never ends, a run of unknown length, a job that no trusted worker can run,
and a new leader. An opener that refuses falls silent, and is charged as for any silence.

## What we got wrong

- **The search had gone blind.** Four planted bugs were not found at first. The search's lies were in the second stretch, and deliveries of very short jobs had since begun to re-run that stretch.
  So no lie could be accepted in any search, and nothing said so. The lies now come later, and the search checks that they can pass. It found no hidden bug after that.
- **We first judged a false prefix only at acceptance, on a replay's word.** An independent check on paper showed that a job which ends otherwise would then forget the gamble. A witness is now called at once.
- **A true prefix was refuted in a cancelled job,** by a liar's root that stood alone. Two of 500 simulated sieges found it (a96e3196). The search had no cancel until then.
- **A cancel no longer stopped an endless job** that had a lost run, since the check of its prefix ran to the end. A test showed it only on a busy machine, where its first run lasted long enough to sign.
  To spare the prefix would have made a gamble free. The check is now closed once it has signed the same prefix. [So is a replay in its place.](bugs/cancel-1-replay-runs-on.md)
- **Two more parties were drawn while a finish ran,** since the lost checker's draw counted as missed. Only the stories of the night's last jobs showed it.
- **An honest heir was suspected for steps that it had inherited.** Sparing it altogether let a machine keep the gambles that it had won. Now the results of both machines are recalled, and neither is suspected.
- **A finish's estimated length fed on itself,** and a job that was longer than its trial went to a replay without waiting for its opening.
- **Long checks ahead of short runs** gained nothing in a fortieth of the large night: the 160th job from the end was done after 30,144 s, against 30,282 s. The commit is "Try long checks ahead of shorter runs".

## A finish or a replay

The leader chose a finish by the share that the prefix spared, whatever the opener's link. At 0.5 Mbit/s, a state of 100 MB takes 27 minutes, to spare a trusted machine seven.

Since ac8176e7 it adds the way from the opener's last checkpoint to the upload at that link's measured speed. It replays the job if that is longer than the prefix spares, beyond the time that the job would wait anyway:
for a trusted slot, or for the rest of its batch. A state's size is the peak of its program's trial. A link that has sent nothing is taken to be quick, since only an upload can measure it.

That simulated job ends after 28 minutes, against 51. The hard nights do not move: 1.74, 1.45 and 1.82 for `few_runs`, `changing_fleet` and `many_lost`, against 1.74, 1.45 and 1.79 (100 seeds, with an error of 0.02).
[A finish beside the check](spans.md) was sized, and not built.

## A leaving machine is not its own heir

A machine that gets SIGTERM gives its run back, and says that it is leaving. The first goes through the log and the second with a heartbeat, so the leader could learn of the lost run first.
The leaver then looked like a machine of the same owner with a free slot, and was given the heir. It gave that back, and the next. After three heirs that sign nothing a run gets no more, so it fell to a trusted worker.

Since 216f4dec, the machine of an interchangeable owner that had a job's latest attempt is not given its heir for one second (`heartbeatLag`). Other machines can have it at once.
That is a wait and no guarantee: a heartbeat that is later still costs trusted work as before, and never a wrong result. The commit has no test of its own, and records no other option.

## Why `Miss` stays

We looked again at deleting it. `Close` gives up on an attempt, and is the only command that does. `Miss` gives up on nothing: the run goes on, and its root counts when it comes.

| | `Miss` | `Close` |
| --- | --- | --- |
| what the leader knows | only that its own estimate has passed | that the worker has gone, has given the run back, or has used up all patience |
| the run | goes on, with another beside it | ends for good |
| its debt is paid by | its own root, at no cost | a trusted worker, or an heir |

With `Close` alone, each deadline would have to be short or long. A short one turns each wrong estimate into trusted work, on about 1% of the fleet's slots. A long one lets a stalled worker hold its job for all that time.
Nor can lateness live only in the leader's memory. The ledger checks every grant, and allows a further run because one is late. Its rule for both-wrong reads it too, and a new leader would begin each wait again.

The stored flags stay too. Rules ask `game.StateOf` for an attempt's state, but `Late` and `Silent` are also history: both-wrong, and the lengths of later deadlines, ask whether a run that has committed was once late.
One stored state would need those two beside it, and a conversion of every job that four releases have stored. It would delete one function of 22 lines.
