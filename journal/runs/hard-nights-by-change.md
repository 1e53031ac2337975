# The hard nights, change by change

These are the figures for [learning lengths](../learning-lengths.md) and [spare trusted machines](../spare-trusted-slots.md). **No night meets its target.**

## In all

Medians of the simulated seeds 201 to 260, which no change was chosen on. Their error is about 0.03.

| | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` | `small_beside` |
| --- | --- | --- | --- | --- | --- | --- |
| the target | 1.5 | 1.4 | 1.45 | 1.4 | 1.5 | 4 |
| 7e138947 | 2.03 | 1.81 | 2.31 | 2.23 | 1.66 | 14.8 |
| that, with an early form of these changes | 1.71 | 1.46 | 1.83 | 1.73 | 1.53 | |
| 08a8c497, which has other work and none of these | 2.16 | | | 1.90 | 1.75 | |
| 537188e3, which has both | 1.86 | 1.51 | 1.88 | 1.75 | 1.68 | 14.3 |

The other work changed the simulator as well as the product, and we did not find out which cost `few_runs` and `late_turn` over 0.1.

## Each by itself

Each row takes one change out of that early form, which still fitted a line to the declared lengths. They are means of the seeds 1 to 40, so a difference under 0.04 says little.

| without | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| nothing | 1.83 | 1.50 | 1.87 | 1.74 | 1.54 |
| the 16 runs for a spare trusted machine | **2.10** | **1.57** | **2.20** | **2.33** | **1.64** |
| its second run of an ordinary job | 1.85 | 1.53 | **1.99** | 1.78 | 1.53 |
| its start on a silent run | 1.84 | 1.50 | 1.85 | 1.74 | 1.54 |
| speeds from steps | **1.90** | **1.59** | **1.93** | 1.73 | 1.55 |
| a job's length from its first run | 1.86 | 1.52 | **1.93** | 1.75 | 1.56 |
| no grant behind a guess | 1.85 | 1.50 | **1.99** | 1.74 | 1.55 |
| the longest check first, and each debt at its own length | 1.78 | 1.53 | 1.87 | 1.74 | 1.57 |
| short lists for draws that bound nothing | 1.84 | 1.49 | 1.89 | 1.73 | 1.55 |
| the wait for a late run, and calling its replay off | 1.83 | 1.52 | 1.86 | 1.74 | 1.54 |
| the line through declared lengths | 1.84 | 1.46 | 1.84 | 1.74 | 1.56 |

So the trusted machine is most of the gain. The start on a silent run, the longest check, the short lists and the wait gain nothing that shows here. Once lengths are known few runs are late, and the trusted machine is seldom idle when one falls silent.
The silent run and the wait each have a small case in `lengths_test.go`. No test fails without the other two, or without the length from a first run. To serve the quickest machines first helps only in a later batch, which these nights lack.
As the first change, no grant behind a guess took the mean of `changing_fleet` from 1.80 to 1.68.

## On real processes

One seed each, on a busy host, with four cores and `--core-share 0.16`. That makes a worker's own costs larger than in the frozen nights, and we played no older build beside them. Every output was right.

| | seed | ratio | its last job |
| --- | --- | --- | --- |
| `changing_fleet`, with these changes alone | 7001 | 1.55 | A first run and a check, each on a slow machine. |
| `few_runs`, on 537188e3 | 7002 | 2.00 | After a lie, a third run ended at 100 s. A replay had begun at 97 s, and the job waited for it until 119 s. |
| `many_lost` | 7002 | 2.05 | Two slow machines, and 19 s from the check's root to the outcome. |
| `thin_uplinks` | 7002 | 1.83 | A lie, a replay, and 12 s more to the outcome. |

**The second is a fault to mend.** We guess that the forecast counts a third run as still to come while a dispute is open, though one may now be drawn beside it. And only a replay for a late check is called off.

## What it must not cost

| simulated | 7e138947 | 08a8c497 | 537188e3 |
| --- | --- | --- | --- |
| an executable's runs of 20 ms, on 24 slots, one seed | 1.14 | | 1.10 |
| of 250 ms, 3 s and 21 s | 1.010, 1.018, 1.015 | | 1.011, 1.015, 1.018 |
| the large night's miniature, 60 seeds: the median | 1.37 | 1.38 | 1.41 |
| the mean | 1.41 | 1.54 | **1.76** |

That mean is a few nights of 4 to 7 times the ideal. In the two that we read, the seeds 12 and 15, a job was accepted, and its dispute then waited seven minutes for the honest side. The early form of these changes had a mean of 1.42 by itself.
We did not find the cause. The lab's night and the large night were not played at full size.
