# The hard nights against ca890a20

**The question.** What have the changes since ca890a20 gained on real processes? And does the simulated large night still wait for hours at its end?

**The answer.** `few_runs`, `many_lost`, `thin_uplinks` and `small_beside` are better on every seed. `late_turn` has probably gained, and `changing_fleet` shows no clear change. **All six still miss their targets.**
A tenth of `night` shows no change. The promises held in all 66 real nights, and none failed in the rig.
In a twentieth of the large night, [the long waits are gone](#a-twentieth-of-the-large-night-simulated): under attack it takes 1.39, where it took over 3.5.

Each of the three comparisons had a quiet machine of 32 cores (AMD EPYC), and the newest commit of its time. On real processes the two commits ran alternately, the old one first, with no warm-up.
The new commit's rig drove both, and the seeds were new. These are all the runs.

## The hard nights

    go build -o ts ./cmd/twinstep
    measure/hard --bin "$PWD/ts" --seed SEED

| the median of time over the limit | ca890a20 | **9b5cb0d3** | target |
| --- | --- | --- | --- |
| `few_runs` | 2.29 | **1.71** | 1.5 |
| `changing_fleet` | 1.54 | **1.46** | 1.4 |
| `many_lost` | 1.93 | **1.61** | 1.45 |
| `thin_uplinks` | 1.94 | **1.54** | 1.4 |
| `late_turn` | 1.69 | **1.56** | 1.5 |
| `small_beside`, the worst small batch | 18.8 | **7.1** | 4 |

| seeds 72641 to 72645 | ca890a20 | 9b5cb0d3 |
| --- | --- | --- |
| `few_runs` | 2.04, 1.86, 2.44, 2.35, 2.29 | 1.75, 1.71, 1.67, 1.83, 1.70 |
| `changing_fleet` | 1.62, 1.54, 1.46, 1.63, 1.35 | 1.46, 1.31, 1.46, 1.48, 1.32 |
| `many_lost` | 1.70, 1.71, 1.94, 2.00, 1.93 | 1.53, 1.62, 1.59, 1.61, 1.77 |
| `thin_uplinks` | 1.94, 1.76, 1.97, 1.81, 1.99 | 1.76, 1.44, 1.51, 1.54, 1.77 |
| `late_turn` | 1.63, 1.72, 1.69, 1.71, 1.61 | **1.76**, 1.43, 1.52, 1.59, 1.56 |
| `small_beside` | 18.8, 19.5, 11.6, 24.7, 12.9 | 8.6, 9.5, 3.0, 6.6, 7.1 |
| its large batch, which has no target | 2.08, 1.75, 2.19, 1.62, 1.96 | 1.83, 1.84, 1.71, 1.59, 1.83 |

The limits were 55 to 59 s, and `host_slowed` was 0.99 to 1.02.

- **`few_runs`** and **`small_beside`** have ranges that are apart. The large batch shows no cost of the small ones' gain. Of the 15 last jobs of `few_runs`, 4 had a lie, against 11.
- **`many_lost`** and **`thin_uplinks`** have medians below the old ranges. Slow machines and deliveries still hold up the first, and deliveries and lies the second.
- **`late_turn`** has its median below the old range too, but its first seed was the worst of all ten.
- **`changing_fleet`** has its median within the old range. Most of its last jobs had no mishap.

**Five seeds size a gain poorly.** On [other seeds and another machine](the-hard-nights-against-7e138947.md), fb793558 had 1.94, 1.42, 1.74, 1.73, 1.74 and 12.4. Five of those are better than ca890a20's here.
Against them most gains are about half as large, and `changing_fleet` has none. We cannot say how much of that is the seeds, and how much the code between those two commits.

### Why the last jobs were last

Each cell has a night's three last jobs, in the words of [`spent.py`](../../measure/spent.py). Those of `small_beside` are from its large batch.

| night | seed | ca890a20 | 9b5cb0d3 |
| --- | --- | --- | --- |
| `few_runs` | 72641 | lie+3-runs, slow-machine+3-runs+delivery, slow-machine | lost+slow-machine+3-runs, slow-machine, lie+3-runs |
| | 72642 | lie+queued+3-runs, lie+3-runs, lie+3-runs | lost+3-runs, none, none |
| | 72643 | lost+4-runs, lie+slow-machine+3-runs+delivery, lie+queued+3-runs | lie+queued+3-runs, lost+3-runs, 4-runs |
| | 72644 | lie+queued+3-runs, lie+3-runs+delivery, slow-machine | lost+3-runs, none, none |
| | 72645 | lie+3-runs+delivery, lie+queued+3-runs+delivery, lie+3-runs | 4-runs, lie+3-runs, lie+queued+3-runs |
| `changing_fleet` | 72641 | slow-machine+3-runs+delivery, none, queued | slow-machine, slow-machine, none |
| | 72642 | slow-machine, slow-machine, slow-machine | none, none, slow-machine |
| | 72643 | slow-machine, queued, none | none, none, slow-machine |
| | 72644 | 3-runs+delivery, queued, slow-machine | queued, none, none |
| | 72645 | none, none, none | none, none, none |
| `many_lost` | 72641 | slow-machine+3-runs+delivery, queued+3-runs+delivery, slow-machine+3-runs+delivery | 3-runs+delivery, slow-machine+3-runs+delivery, slow-machine+3-runs+delivery |
| | 72642 | slow-machine+3-runs+delivery, slow-machine, lost+queued+3-runs | lost+3-runs, slow-machine, slow-machine+3-runs |
| | 72643 | slow-machine+queued+3-runs+delivery, slow-machine+3-runs+delivery, slow-machine+3-runs+delivery | lost+3-runs, slow-machine+3-runs+delivery, 3-runs+delivery |
| | 72644 | none, slow-machine+3-runs+delivery, none | queued, slow-machine+3-runs+delivery, slow-machine |
| | 72645 | slow-machine+3-runs+delivery, none, slow-machine | slow-machine, 3-runs+delivery, slow-machine+3-runs+delivery |
| `thin_uplinks` | 72641 | delivery, lie+queued+3-runs+delivery, recall | delivery, lie+3-runs+delivery, lie+queued+3-runs |
| | 72642 | recall, delivery, delivery | none, delivery, none |
| | 72643 | recall, lie+queued+3-runs+delivery, lie+3-runs | 3-runs, lie+queued+3-runs, 3-runs |
| | 72644 | lie+queued+3-runs+delivery, delivery, lie+3-runs+delivery | recall, delivery, lie+3-runs+delivery |
| | 72645 | 3-runs+delivery, lie+3-runs, lie+queued+3-runs+delivery | lie+3-runs+delivery, delivery, 3-runs |
| `late_turn` | 72641 | lie+3-runs, recall, recall | recall, lie+queued+3-runs, queued |
| | 72642 | recall, lie+queued+3-runs, lie+queued+3-runs+delivery | 4-runs, lie+3-runs, queued |
| | 72643 | lie+queued+3-runs, lie+queued+3-runs, lie+queued+3-runs+delivery | none, none, 4-runs |
| | 72644 | lie+queued+3-runs, lie+queued+3-runs, lie+queued+3-runs+delivery | lie+3-runs, lie+3-runs+delivery, recall |
| | 72645 | lie+queued+3-runs+delivery, lie+queued+3-runs, none | recall, recall, none |
| `small_beside` | 72641 | none, queued, none | slow-machine+queued, none, 3-runs |
| | 72642 | 3-runs, lost+3-runs, none | lie+3-runs, lie+queued+3-runs, none |
| | 72643 | lie+3-runs+delivery, 3-runs+delivery, lie+3-runs | lie+3-runs, none, none |
| | 72644 | none, none, none | 3-runs+delivery, none, 3-runs+delivery |
| | 72645 | slow-machine, 3-runs+delivery, lie+3-runs | lost+3-runs, none, none |

## A tenth of `night`

There was no time for a fifth.

    make -C examples build/ocean
    measure/accept night --scale 0.1 --program examples/build/ocean --no-limits --bin "$PWD/ts" --seed SEED

| seeds 63901, 63902, 63903 | ca890a20 | 4b406140 |
| --- | --- | --- |
| **`ratio`** (the target is 1.08 in full) | 1.185, 1.128, 1.092 | 1.182, 1.107, 1.140 |
| `raw_ratio` | 1.164, 1.144, 1.188 | 1.237, 1.109, 1.154 |
| `host_slowed` | 0.970, 1.002, 1.075 | 1.033, 0.990, 1.000 |
| `wall_s` | 134, 115, 108 | 133, 105, 111 |
| a bare run, s | 0.460, 0.404, 0.363 | 0.429, 0.378, 0.384 |
| `fleet_work` | 1.083, 1.073, 1.032 | 1.087, 1.055, 1.081 |
| `coordinator_cpu` | 2.0, 2.1, 1.9% | 1.9, 1.8, 2.0% |
| `coordinator_mb` | 222, 223, 234 | 260, 239, 238 |
| `gap_s` | 0.74, 0.45, 0.66 | 0.75, 0.66, 0.63 |
| `tail99_s` | 0.56, 0.60, 1.44 | 0.61, 0.60, 1.13 |
| verdicts of a fault | 5, 4, 6 | 2, 4, 2 |
| verdicts of drift | 24, 21, 24 | 16, 15, 24 |
| the cores' wait for their host, summed, s | 184, 6, 1 | 119, 2, 2 |

All 4,000 jobs were accepted each time, and every cheat was named. The new median of 1.140 lies within the old range, so it shows neither a gain nor a loss. The first pair had a busy host.
The coordinators' memory was higher in every run, by 7% in the median.

## A twentieth of the large night, simulated

    go test ./internal/testbed/sim -v -timeout 0 -targets -shrink 20 -seed SEED -run 'Targets/^large$'   # or large-attacked

Each commit played in its own simulator, 24 nights side by side. We stopped those that had not ended after 400 s. For them, "over" is the last simulated hour that they reported, over the ideal of the same seed on the new commit.

| seed | plain, ca890a20 | plain, 164746fb | attacked, ca890a20 | attacked, 164746fb |
| --- | --- | --- | --- | --- |
| 1 | 1.395 | 1.343 | over 4.5 | 1.449 |
| 2 | 1.307 | 1.308 | over 2.1 | 1.421 |
| 3 | 1.332 | 1.379 | over 1.5 | 1.514 |
| 4 | 1.321 | 1.363 | over 3.6 | 1.381 |
| 5 | 1.341 | 1.328 | over 4.8 | 1.375 |
| 6 | 1.411 | 1.336 | 4.855 | 1.387 |
| 7 | 2.135 | 1.329 | 2.456 | 1.376 |
| 8 | 1.306 | 1.344 | over 4.4 | 1.460 |
| 9 | 1.385 | 1.331 | 3.551 | 1.386 |
| 10 | 1.356 | 1.312 | over 4.6 | 1.395 |
| 11 | 1.343 | 1.326 | 3.358 | 1.382 |
| 12 | 1.336 | 1.341 | 1.714 | 1.381 |
| **the median** | 1.34 | **1.33** | over 3.5 | **1.39** |
| the target | 1.35 | 1.35 | 1.75 | 1.75 |
| seeds that miss it | 5 | 2 | 10 or 11 | none |
| trusted work, in the nights that ended | 0.9 to 1.5% | 1.0 to 1.3% | 2.0 to 2.4% | 1.5 to 2.1% |

No night that ended gave up a job, or had a false alarm or a wrong output without an alarm. Under attack, colluders won 0 to 3 outputs a night on the new commit, and 0 to 6 on the old one. Each got an alarm.

**The waits of many hours at the end are gone.** We counted the whole hours at which only one to three jobs were open. Under attack, nine old nights had 6 to 25 of them. No new night, plain or attacked, had more than one.
We read the ends of the three worst old attacked nights that ended. In each, a decided job's dispute stood for 21 to 32 hours before a rented machine was bypassed.
That is the wait that [bypassing a machine that has left](../leaving-a-dispute.md) shortens. On 91ef59d5, before that rule, [seeds 1 and 2 still took 3.88 and 5.40](../spans.md#the-large-night).
We did not play the new commit without the rule, so other changes may have a part in the gain.

The three worst new attacked nights ended with a repeated delivery, a recall, and a check that took seven hours. We did not find out why that check took so long.

**The full size was not played, and is likely to be worse.** On [fe8e7298](full-simulations.md) it took 1.41 to 1.44, where a tenth had given 1.32 to 1.38.
The attacked nights are below their [floor of 1.55](../critical-jobs.md#the-floors), because that is for an attacker who lies in the last step of the longest run. These cheats do not aim so.
