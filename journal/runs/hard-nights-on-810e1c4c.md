# The hard nights on 810e1c4c

`measure/hard --bin` played 810e1c4c's binary, with `measure` at e39fcbb2, on a quiet VM with 32 hardware threads of an AMD EPYC. The seeds were 6001 to 6006, and these are all the runs of the final nights.
In all 36, every job was accepted, every output equalled its bare run, and every verdict matched a confession. `host_slowed` was 1.00 to 1.02. A seed of all six took 176 to 229 s. [The decision](../hard-nights.md) has the method.

| time over the limit | the earlier study | each seed | **median** | target |
| --- | --- | --- | --- | --- |
| `few_runs` | 2.0 to 2.5 | 2.30, 1.77, 2.06, 2.37, 1.91, 2.22 | **2.14** | 1.5 |
| `changing_fleet` | 1.6 | 1.57, 1.72, 1.58, 1.67, 1.58, 1.63 | **1.61** | 1.4 |
| `many_lost` | 2.1 to 2.5 | 3.04, 2.29, 2.13, 2.06, 2.26, 2.17 | **2.22** | 1.45 |
| `thin_uplinks` | 2.7 to 3.0 | 3.37, 2.43, 1.99, 2.80, 2.87, 2.21 | **2.61** | 1.4 |
| `late_turn` | 1.7 | 1.77, 1.75, 1.98, 2.04, 1.82, 1.72 | **1.79** | 1.5 |
| `small_beside`, the worst small batch | 11 to 19 | 16.2, 32.0, 14.8, 18.1, 13.7, 12.1 | **15.5** | 4 |

## Where the time went

Each cell is the median of the six. Times are seconds from `submit`. The work decided every limit. Shares are of the honest machines' time, until 90% of the jobs had ended.

| | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` | `small_beside`'s large batch |
| --- | --- | --- | --- | --- | --- | --- |
| the limit | 58 | 58 | 56 | 56 | 56 | 57 |
| half of the jobs had ended | 61 | 62 | 72 | 62 | 64 | 64 |
| half of the machines had ended their last run | 69 | 71 | 82 | 72 | 85 | 74 |
| 90% of the jobs had ended | 91 | 79 | 108 | 93 | 89 | 96 |
| the last download | 123 | 92 | 125 | 145 | 102 | 122 |
| computing | 73% | 86% | 73% | 76% | 90% | 75% |
| sending, and not computing | 0% | 0% | 0% | 5% | 0% | 0% |
| waiting for the disk | 0% | 0% | 0% | 0% | 0% | 0% |
| waiting between runs | 4% | 3% | 6% | 5% | 6% | 4% |
| out of work for good | 24% | 11% | 22% | 12% | 6% | 21% |
| the workers' processor time, over two bare runs | 1.17 | 1.14 | 1.09 | 1.30 | 1.45 | 1.16 |
| runs for each job | 2.13 | 2.09 | 2.49 | 2.14 | 2.44 | 2.15 |

## Why the last were last

Of the 18 last jobs of each kind, three from each night, so many had each cause. A job may have several.

| | a lie | a lost machine | a slow machine | queued behind another run | three runs or more | a recall | a long delivery |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `few_runs` | 7 | 2 | 4 | 8 | 11 | 0 | 2 |
| `changing_fleet` | 0 | 0 | 13 | 14 | 4 | 0 | 1 |
| `many_lost` | 0 | 4 | 13 | 12 | 16 | 0 | 9 |
| `thin_uplinks` | 16 | 0 | 0 | 9 | 17 | 1 | 12 |
| `late_turn` | 6 | 0 | 0 | 8 | 11 | 7 | 0 |

Nowhere do machines wait much for messages, disks or links. Half of them are out of work by 1.2 to 1.5 times the limit, and the rest of the night is a few jobs' chains of runs.
In `late_turn` the machines stay busy, with the recalls of the large owner's results. "A long delivery" is over a tenth of the limit from the last root to the outcome, for whatever reason.

## The simulator, with 810e1c4c's rules

| median | real | the same six seeds, 15 plays each | its error | seeds 1 to 100 (best to worst) | `--core-share 1`, 60 seeds | `--clock 60`, 60 seeds |
| --- | --- | --- | --- | --- | --- | --- |
| `few_runs` | 2.14 | 2.07 | −0.07 | 2.02 (1.71 to 3.22) | 1.98 | 1.99 |
| `changing_fleet` | 1.61 | 1.76 | +0.15 | 1.80 (1.50 to 2.39) | 1.57 | 1.48 |
| `many_lost` | 2.22 | 2.43 | +0.21 | 2.43 (1.93 to 3.46) | 2.11 | 2.02 |
| `thin_uplinks` | 2.61 | 2.08 | **−0.53** | 2.19 (1.60 to 3.88) | 2.13 | 2.20 |
| `late_turn` | 1.79 | 1.68 | −0.11 | 1.64 (1.50 to 2.01) | 1.54 | 1.52 |
| `small_beside` | 15.5 | 15.0 | −0.5 | 14.7 (9.4 to 24.0) | 13.5 | 11.9 |

- **The fixed waits are not the cause.** The last two columns both lack most of a slow machine's own costs, and only the last lacks the fixed waits. They differ by at most 0.09, and by an eighth for the small batches.
- **The simulator is too kind to disputes,** and too hard on fleets with no cheat. We guess that it charges too little for rebuilding a state, and too much for a worker's own costs, which were measured on a busy host. Neither guess was tested.
- A night takes the simulator about half a second of one core, or a second and a half with `--clock 60`.

## The first try

Seeds 5001 to 5006 had a model whose speed depended on its neighbours, so `host_slowed` was 0.77 to 1.02. They had uplinks 0.7 times as quick, a sleeper with 6 machines in place of 5, and small jobs of 2 s in place of 2.5.
Every output was right. The medians were 2.43, 1.87, 2.39, 3.97, 2.17 and 20.2, in the order above. We then eased those three nights, so they are fitted to 810e1c4c. The final seeds were new.
