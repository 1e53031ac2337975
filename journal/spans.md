# Cuts and trusted spans were sized, and not built

## The problem

A lost first run waits for its whole check, then for an opening, and then for a finish. Or a trusted machine replays the whole job, and in `many_lost` those machines are busy to the end.

A design on paper lets a run hand over states as it goes (cuts), and logs its hashes while it stays open. Trusted machines then take only the unsigned sections (spans), beside the check and beside each other.
That adds a signed record, a state that rests on one worker's word, and ranges to every rule about draws and debts. So we first measured the most that it could gain.

## What it could gain

An oracle changes only the simulator's times, and gets the new mechanism for nothing. The figures are gains in the mean ratio, on top of [checkpoints by size](checkpoints-by-size.md), which had gained 0.24 and 0.04.
Their error is about 0.02. The code is in 55e3763d.

| oracle | seeds | `few_runs` | `many_lost` |
| --- | --- | --- | --- |
| A lost first run's finish ends with its check. | 100 | 0.02 | 0.02 |
| **That, and its prefix is logged 2 s after it hangs up, so its draw checks it, and no replay takes its place. This is the design.** | 150 | **0.05** | **0.04** |
| The same without the finish beside the check, which needs no new rule | 150 | 0.01 | −0.04 |
| Every finish takes no time. No number of spans side by side could beat this. | 100 | 0.05 | 0.08 |
| Every trusted run for a loss skips what the lost worker had signed. | 100; 150 | 0.02; 0.02 | 0.06; 0.10 |
| An idle trusted machine shares the rest of the slowest check with its worker. | 40 | 0.03 | −0.03 |
| After a lie, the third run starts at the disputed stretch. | 60 | 0.04 | no liar |

The second and third rows close the run in order to log its prefix, which comes to the same for a machine that is really lost.
With `--clock 60` and 40 seeds, the first row has 0.02 and 0.01, the fourth 0.08 and 0.08, and the fifth 0.02 and 0.08. In `changing_fleet` none of those that we tried gained over 0.02.

The fifth row is too kind. A replay needs no gamble, so its job's other run goes to one of the first parties in the ranking. A finish needs a real draw among half of the weight, whose winner is often busy or slow.
That wait takes back most of what the shorter trusted run gives.

**We did not build it.** The two nights are 0.25 and 0.35 from their targets. A gain of 0.05 is not worth a new way for a result to be accepted. No hole of the design was planted, since no rule of the game changed.

## What we built in its place

| change | gain |
| --- | --- |
| [Checkpoints by their true size](checkpoints-by-size.md) | 0.14 to 0.24 on the nights with cheats |
| [A spare trusted machine stays busy](spare-trusted-slots.md#it-does-not-wait-for-a-job-to-be-late) | 0.01 to 0.04 on each night |
| [A finish or a replay, by the link](finishing.md#a-finish-or-a-replay) | None on these nights, whose lost machines have quick links. |

## What else gained nothing

None of these gained over 0.03 on any night, with 40 to 100 seeds, and most lost a little on another.

- Close a run 2 s after its machine hangs up. `many_lost` loses 0.06, since the job then gets a real draw in place of a replay and a quick one.
- Serve the shortest finish first, or the jobs of idle trusted slots before those that are owed.
- Put a draw off until half of the weight is nearly free, and draw for the longest job first.
- Tell the time that a check has left by its steps.
- Let a spare trusted machine take a check that its drawn party has not started.
- Draw again for a run that checks nothing, once another party is idle.
- Know each machine's speed before its first run, and give the slow ones the shortest jobs.

## What stands in the way

| simulated means, 40 seeds, on 91ef59d5 unless said | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| the target | 1.5 | 1.4 | 1.45 | 1.4 | 1.5 |
| the night | 1.77 | 1.48 | 1.80 | 1.63 | 1.55 |
| with no cheat and no loss, on ca890a20, against the same limit | 1.53 | 1.43 | 1.47 | 1.42 | 1.22 |
| with `--both-at-once`, which is the most that twins could gain | 1.55 | 1.46 | 1.71 | 1.58 | 1.54 |
| with draws among a tenth of the weight | 1.72 | 1.43 | 1.77 | 1.60 | 1.53 |
| its last job: seconds until it starts (60 seeds) | 5 | 26 | 15 | 27 | 43 |
| in runs | 80 | 37 | 57 | 37 | 23 |
| in a drawn party's queue | 10 | 20 | 15 | 8 | 20 |
| in disputes, deliveries and waits for a trusted slot | 7 | 2 | 13 | 19 | 2 |

Four of the targets are about what the night takes with no mishap at all, so cheaper mishaps cannot meet them. The last job is two runs in turn and a queue between them, and the draw is the reason for both.

One oracle gained more: 0.13 and 0.15, if a spare machine's run beside an ordinary first took half of its time. For that, a party must be drawn for the first half while the run goes on, and its run and its queue are not in that figure.
We have since [built that, and twins](twins.md). With their runs and their queues, they gain nothing on these nights.

## The large night

A twentieth of it took 1.34 and 1.75 on 91ef59d5, and under attack 3.88 and 5.40 (seeds 1 and 2). In none did a finish end last. In the last three, one accepted job waited 5 to 37 hours for
[a machine that had left its dispute](leaving-a-dispute.md). We played them again after that wait was shortened, but the host was busy, and none ended within its nine minutes. The full size was not played.

An opening there took 27 to 47 minutes in the two stories that we read, since the checkpoints of a state of 4 GB are far apart. A cut from the running check would spare that, and may matter once nothing else ends later.

## On real processes

One night each, on four cores with `--core-share 0.16`, while other work slowed the host by up to 35%. Every output was right, and no older build ran beside them. They show that the changes work, and not what they gain.

| | build | seed | ratio |
| --- | --- | --- | --- |
| `few_runs` | 91ef59d5 | 7101 | 1.72 |
| `many_lost`, twice | ac8176e7 | 7102 | 2.10 and 1.89 |
| `changing_fleet` | ac8176e7 | 7103 | 1.79 |

## Wrong guesses

- **That a finish was slow because it came after the check.** Most of its time was the opening, which began at step 0.
- **That whole replays waste the trusted machines in `many_lost`.** Without those of ordinary jobs that night is 0.13 worse, though the trusted work falls by a fifth.
