# What the scheduler costs, and which of its rules earn their place

All times here are from four cores of a machine whose load was 30 to 85, so they are processor times of single runs, and are good to about 15%.

## Why `drill load` fell

[The draw](draw.md) took `drill load` from about 7,400 jobs a second to 5,600, with twice the latency. The leader applies the log and plans under one lock,
so those two limit the rate however many cores it has. We profiled the leader over 40,000 jobs on 3,000 workers.

| | applying and planning, for each job | median latency | the leader's memory | the whole batch |
| --- | --- | --- | --- | --- |
| 1fffd0c | 148 µs | 9.7 s | 679 MB | 30.7 s |
| 3b672fa, with up to 24,576 jobs open | 238 µs | 19.2 s | 1,053 MB | 39.7 s |
| the same, with 12,000 | 187 µs | 6.1 s | 838 MB | 35.0 s |
| the same, with 6,000 | 216 µs | 3.2 s | 681 MB | 31.7 s |

There are two causes. A draw is one more trip through the log and one more write of the job, which stays. And the limit on queued attempts does not count a job that waits for its
draw or for its drawn party, so new jobs filled each place that came free, up to the limit on open jobs. That doubled the latency, and every sweep had more to visit.
A batch of brief runs now has at most 12,288 jobs open (61a0023). Fewer made the plans smaller and more frequent, and [30,000 workers need more](scale.md).

**The rate on a large idle machine has not been measured again.** We expect it to be between the two earlier figures.

## Many batches

With 100 live batches and 30,000 workers, one plan took seconds. `BenchmarkPlanningForManyBatches` now plays that.

| | longest plan | mean |
| --- | --- | --- |
| one batch, for comparison | 312 ms | 55 ms |
| 100 batches (3b672fa) | 1,982 ms | 169 ms |
| and limits on the rankings and the vain offers of one plan | 961 ms | 157 ms |
| **and no record of a pace for each batch that a worker was only considered for** (61a0023) | **455 ms** | **103 ms** |

We had guessed that rankings were the whole cost. The last row was a look-up that created what it did not find: three million records, which every sweep then read.
The first limit on vain offers was for each party, so volunteers that fit no job could use it up. An independent review found that (54c4023).
Each batch still ranks the whole fleet, so at this size one batch's draws can be 12 s apart.

## Small batches

`accept small_batches` had the coordinators at 3.2% and 3.7%, against a limit of 3%. A sixth of that was the referee's timing of three jobs in each of 120 batches, for 15 ms each.
It is now 5 ms (9dbbecf), which should save a tenth. We kept three samples, so that no deadline rests on one job.
**That saving has not been measured, and would bring only the better of those two runs under the limit.** We ran eight of the batches on four cores, with each time. The coordinators took 26% and 28% there,
because their fixed costs and the six hostile workers outweigh so small a fleet. That says nothing about the change.

## Which rules earn their place

The scheduler was to have fewer than 2,144 lines, and had 2,601. We switched off 17 rules, one at a time, and ran the package's tests (at 61a0023).

| rule | without it |
| --- | --- |
| Count what a party owes to other batches; go first with a check that is about to be late; allow for the last jobs in a deadline | A pressing batch causes trusted replays. That test was near its edge, so this is weak evidence. |
| Rank a party lower for lapses; measure risk against the fleet's | A fleet that was all down is slow afterwards. |
| Rest a suspect worker; keep room for a young batch's checks; lapse the draws of a party that has gone; allow for a large answer that is under way; hold a batch whose sample fails | The test of each fails. |
| Keep a party in doubt from starting jobs | No test fails. [Doubt](doubt.md) has its figures. |

Six more rules broke no test there. We switched those off in two groups, and played about 80 attacks and nights.

| rule | without it | |
| --- | --- | --- |
| **Offer a slow worker any batch, if all batches together have enough work** | 50 short jobs behind a large batch take 1.4 s in place of 5.6 to 5.9 s, in three seeds of four. Sixty small batches on unlike machines have the same ratio, 1.09. | **Removed** (f404d4a) |
| Do not wait for the deadline of a worker that has gone | `restless-leaders` has a ratio of 1.75 in place of 1.26. | kept |
| Rank an overdrawn owner lower; leave a job to others after losing it; wait less for answers after a silence | The group's worst attack went from 1.10 to 1.17. We did not tell the three apart. | kept |
| Charge trusted work to the budget | No attack passed 1% of trusted work. But it is the only limit on that work that needs no luck. | kept |

The test that was near its edge showed a real fault. A deadline allows for a wait of four mean runs, and many short queued runs hid the long ones that they waited for. The mean
now counts only runs that have a slot (28aad65). In 12 seeds that took the trusted replays from two nights to none, and the extra runs from 181 a night to 139.

**Both targets for size are missed.** The scheduler has 2,790 lines, since runs of unknown length and the rules for [volunteers](volunteers.md) added more than we removed. The ledger has 3,945 and the
roster 811, against 3,545 for both. We tried no removals there. Its rules are for safety, and a night in the simulator cannot show that one of those is needless.

## On 32 cores

Timed alternately on an idle machine, `drill load --workers 3000 --jobs 200000` had 5,798, 6,018 and 6,134 jobs a second at 443238a. At 1fffd0c it had 6,758, 7,940 and 7,660.
The median latency was 1.7 to 1.8 s, and at 1fffd0c 1.8 to 2.2 s. So the latency is won back, and about a fifth of the rate is still lost.

`accept small_batches` still fails at 443238a: the coordinators took 3.4%, and the limit is 3%. That is one run, with a little other work on the machine. The shorter timing samples brought no gain that it could show.

## Two rules that we meant to delete

[An earlier test](runs/hard-nights-by-change.md#each-by-itself) found no gain from two rules, in 40 seeds. We switched each off again at 4b406140. These are means of the simulated seeds 301 to 380.

| | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| with both | 1.757 | 1.444 | 1.821 | 1.570 | 1.515 |
| without the longest check first | 1.798 | 1.461 | 1.814 | 1.562 | 1.542 |
| without short lists for draws that bound nothing | 1.774 | 1.458 | 1.846 | 1.564 | 1.522 |

Each gains 0.01 to 0.02 over the five, which is about the error, and is never clearly worse. Both stay.

## 100,000 machines still take too much

`BenchmarkScheduler/100000x4` took 0.50 of a core at f2b19c38, in one run on a host that was overloaded. Earlier runs had 0.34 to 0.38, and the target is 0.25. With 10,000 machines the figure is as it was before labs' shares and overtaking.
The profile is flat: new views 23%, heartbeats 23%, grants 18%, rankings and draws 14%, stale workers 8% and sweeps 7%. The largest single costs look like misses of the processor's cache.
One is avoidable. Each round of `feed` reads every hungry worker again, which is 8%. We did not get to that, and it would not be enough.

On a quiet machine of 32 cores, three runs each of a0b6ae58 and of be490d0e's scheduler all had **0.33**, and 0.58 while the fleet got its first runs. They ran side by side, with six simulations.
Of a profile's 68 s, new views were 18, heartbeats 14, `feed` 13 and draws 9. The largest function is `warm`, with 7 s, and it only waits for memory. The rounds of `feed` are 4 s, so without them the figure would be 0.31.
We changed nothing. To reach 0.25 the workers and their attempts would have to lie together in memory.
