# The hard nights against a0b6ae58

**The question.** What have the changes since a0b6ae58 gained on real processes? Above all, does [a small batch gain by choosing its workers](../choosing-workers.md)?

**The answer.** No night shows a gain larger than the old commit's range. **`small_beside` has a worse median, 6.7 against 3.9,** so the simulator's gain does not show. `many_lost` has a worse one too.
Only `changing_fleet` meets its target, and narrowly. In all 60 nights every job was accepted, every output was right, and the promises held.
[A fifth of `night`](#a-fifth-of-night) takes 1.098, as on a0b6ae58 and on the last release. Without the correction for the host's speed it is worse.

Each comparison had a machine of 32 cores (AMD EPYC) that ran nothing else. The commits ran alternately, the oldest first, with no warm-up.
The new commit's rig drove them all, and the seeds were new. These are all the runs.

## The hard nights

    go build -o ts ./cmd/twinstep
    measure/hard --bin "$PWD/ts" --seed SEED

| the median of time over the limit | a0b6ae58 | **fffa8b22** | target |
| --- | --- | --- | --- |
| `few_runs` | 1.85 | **1.81** | 1.5 |
| `changing_fleet` | 1.43 | **1.38** | 1.4 |
| `many_lost` | 1.66 | **1.78** | 1.45 |
| `thin_uplinks` | 1.81 | **1.54** | 1.4 |
| `late_turn` | 1.54 | **1.54** | 1.5 |
| `small_beside`, the worst small batch | 3.9 | **6.7** | 4 |

| seeds 83141 to 83145 | a0b6ae58 | fffa8b22 |
| --- | --- | --- |
| `few_runs` | 2.04, 1.88, 1.80, 1.61, 1.85 | 1.71, 1.76, 1.90, 1.81, 1.91 |
| `changing_fleet` | 1.50, 1.27, 1.41, 1.44, 1.43 | 1.38, 1.36, 1.38, 1.34, 1.48 |
| `many_lost` | 1.67, 1.66, 1.65, 1.84, 1.65 | **1.90**, 1.58, 1.56, 1.78, **1.98** |
| `thin_uplinks` | 1.56, 2.01, 1.81, 1.94, 1.53 | 1.56, 1.54, 1.52, 1.54, 1.42 |
| `late_turn` | 1.66, 1.48, 1.44, 1.55, 1.54 | 1.54, 1.54, 1.50, **1.70**, 1.54 |
| `small_beside` | 3.85, 6.23, 6.40, 3.00, 3.25 | 3.26, **7.06**, **6.75**, 3.29, **7.47** |
| its large batch, which has no target | 2.10, 1.67, 1.70, 1.89, 2.59 | 1.81, 1.89, 1.67, 1.76, 1.75 |
| the cores' wait for their host, summed, s | 274, 1, 52, 75, 9 | 272, 31, 1, 22, 264 |

Bold runs are worse than every old one. The limits were 52 to 58 s, and `host_slowed` was 0.96 to 1.04.

- **`small_beside`** has nights of two kinds on both commits: 3.0 to 3.9, and 6.2 to 7.5. The old commit had two slow ones and the new one three, which decides the median. Five seeds cannot tell that from chance.
  But the quick nights are no quicker, and each new slow night is slower than both old ones. A slow night probably has a small job that [meets the liar](../choosing-workers.md#what-stands-in-the-way). We did not keep the small batches' stories.
- **`thin_uplinks`** is no worse on any seed, and its worst night fell from 2.01 to 1.56. That suggests a gain, but the median is still within the old range.
- **`many_lost`** had its two worst nights when the host was busy. The old commit's one night on so busy a host took 1.67, so that may not be the cause.
- **`few_runs`**, **`changing_fleet`** and **`late_turn`** have medians within the old ranges.

**Five seeds size a night poorly.** On [other seeds](the-hard-nights-against-ca890a20.md), 9b5cb0d3 had 1.71, 1.46, 1.61, 1.54, 1.56 and 7.1. Against those, `few_runs` and `many_lost` are worse, and `thin_uplinks` has gained nothing.

### Why the last jobs were last

Each cell has a night's three last jobs, in the words of [`spent.py`](../../measure/spent.py). Those of `small_beside` are from its large batch.

| night | seed | a0b6ae58 | fffa8b22 |
| --- | --- | --- | --- |
| `few_runs` | 83141 | slow-machine, lie+queued+3-runs, none | none, slow-machine, none |
| | 83142 | lie+lost+5-runs, slow-machine, 3-runs+delivery | 4-runs, none, 3-runs+delivery |
| | 83143 | lie+queued+3-runs, 3-runs+delivery, lost+3-runs | lie+queued+3-runs, lost+3-runs, none |
| | 83144 | none, none, slow-machine | lie+slow-machine+3-runs, none, 4-runs |
| | 83145 | 3-runs+delivery, lie+3-runs, none | lie+slow-machine+3-runs, slow-machine, lie+3-runs |
| `changing_fleet` | 83141 | 3-runs+delivery, 3-runs+delivery, slow-machine | none, lost+3-runs, none |
| | 83142 | none, 3-runs+delivery, none | slow-machine, none, none |
| | 83143 | slow-machine, slow-machine, slow-machine | queued, slow-machine, none |
| | 83144 | slow-machine, none, none | none, slow-machine, slow-machine |
| | 83145 | 3-runs+delivery, queued, lost+3-runs | slow-machine, none, slow-machine |
| `many_lost` | 83141 | slow-machine, lost+4-runs, lost+5-runs | slow-machine, lost+slow-machine+3-runs, slow-machine+queued+3-runs+delivery |
| | 83142 | lost+4-runs, lost+slow-machine+3-runs, slow-machine+3-runs+delivery | slow-machine, none, slow-machine |
| | 83143 | lost+3-runs, slow-machine, none | lost+4-runs, slow-machine+queued+3-runs, slow-machine+queued+3-runs+delivery |
| | 83144 | slow-machine, slow-machine+queued, lost+3-runs | lost+4-runs, lost+3-runs, queued+3-runs+delivery |
| | 83145 | 3-runs+delivery, slow-machine+queued+3-runs+delivery, 3-runs+delivery | queued+3-runs+delivery, 3-runs+delivery, slow-machine+3-runs+delivery |
| `thin_uplinks` | 83141 | lie+3-runs, delivery, none | 5-runs, 4-runs+delivery, none |
| | 83142 | delivery, 4-runs, none | lie+3-runs+delivery, none, none |
| | 83143 | 3-runs+delivery, lie+3-runs, lie+3-runs | lie+4-runs, lie+3-runs, recall |
| | 83144 | lie+3-runs+delivery, lie+3-runs+delivery, lie+queued+3-runs | lie+3-runs+delivery, none, lie+queued+3-runs |
| | 83145 | 3-runs+delivery, recall, queued+3-runs | delivery, recall, 3-runs |
| `late_turn` | 83141 | recall, recall, recall | 3-runs, recall, recall |
| | 83142 | recall, lie+3-runs, recall | recall, 3-runs, recall |
| | 83143 | 4-runs, 4-runs, recall | lie+queued+3-runs, recall, recall |
| | 83144 | 3-runs, 3-runs, recall | lie+4-runs, 4-runs, recall |
| | 83145 | queued, 4-runs, recall | none, recall, 3-runs |
| `small_beside` | 83141 | lie+slow-machine+3-runs, queued+3-runs+delivery, none | none, none, queued+3-runs+delivery |
| | 83142 | 3-runs+delivery, queued, none | 3-runs+delivery, none, none |
| | 83143 | slow-machine, queued+3-runs+delivery, none | lie+3-runs, slow-machine+4-runs, lost+3-runs |
| | 83144 | 4-runs, lie+3-runs, slow-machine | 3-runs+delivery, none, none |
| | 83145 | lie+lost+slow-machine+4-runs, slow-machine, none | lie+3-runs, queued+3-runs+delivery, none |

## A fifth of `night`

The last release, 810e1c4c, ran too. 6cc5932f has the scheduler and the worker of fffa8b22.

    make -C examples build/ocean
    measure/accept night --scale 0.2 --program examples/build/ocean --no-limits --bin "$PWD/ts" --seed SEED

| seeds 83151, 83152, 83153 | 810e1c4c | a0b6ae58 | 6cc5932f |
| --- | --- | --- | --- |
| **`ratio`** (the target is 1.08 in full) | 1.124, 1.098, 1.097 | 1.110, 1.098, 1.090 | 1.098, 1.102, 1.093 |
| `raw_ratio` | 1.122, 1.091, 1.078 | 1.129, 1.035, 1.129 | **1.143, 1.175, 1.166** |
| `host_slowed` | 0.986, 0.983, 0.971 | 1.005, 0.931, 1.025 | 1.028, 1.054, 1.055 |
| `wall_s` | 228, 207, 199 | 220, 194, 178 | 213, 200, 195 |
| a bare run, s | 0.406, 0.378, 0.370 | 0.390, 0.374, 0.315 | 0.373, 0.341, 0.335 |
| `fleet_work` | 1.072, 1.050, 1.051 | 1.063, 1.052, 1.044 | 1.054, 1.058, 1.047 |
| `coordinator_cpu` | 1.7, 1.6, 1.7% | 1.8, 1.8, 1.6% | 1.7, 1.7, 1.9% |
| `coordinator_mb` | 266, 293, 263 | 312, 261, 301 | 332, 295, 302 |
| `gap_s` | 0.69, 0.45, 0.47 | 0.46, 0.47, 0.44 | 0.46, 0.52, 0.54 |
| `tail99_s` | 1.83, 1.76, 1.44 | 1.52, 0.85, 1.12 | 1.58, 0.90, 1.21 |
| verdicts of a fault | 3, 6, 4 | 3, 4, 6 | 2, 5, 4 |
| verdicts of drift | 42, 46, 36 | 44, 42, 37 | 33, 41, 50 |

All 8,000 jobs were accepted each time, none was wrong, and every cheat was named. **All three medians are 1.098,** so there is neither a gain nor a loss, and the new commit is no slower than the last release.

**That rests on the correction for the host's speed.** Uncorrected, every new run is worse than every old one: the medians are 1.091, 1.129 and 1.166. A bare run took from 0.315 to 0.406 s, so the host's speed did move.
But the three highest values of `host_slowed` are all the new commit's, and we have not ruled out that it slows the probe itself. Its `wall_s` was below the release's on every seed, and within the range of a0b6ae58.

The coordinators' memory was higher than the release's in every run, by 14% in the median.
