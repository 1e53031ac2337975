# The hard nights against 7e138947

**The question.** What have the changes since 7e138947 gained on real processes?

**The answer, on fb793558.** `many_lost` and `thin_uplinks` have clearly gained. `few_runs`, `changing_fleet` and `small_beside` probably have, and `late_turn` has not. **All six still miss their targets.**
A twentieth of `night` shows no change. Seven of the 90 hard nights [failed in the rig](#seven-nights-failed), so we do not know whether the promises held in them. The other 83 had no wrong result and no false blame.

7e138947 and e757baa5 ran alternately, the old one first, with no warm-up, on a quiet machine of 32 cores (AMD EPYC). The scheduler then changed again, so fb793558 played the same seeds on a second such machine.
Its hard nights did not alternate with the old commit's. All three were driven by the same rig. The seeds were new, and these are all the runs.

## The hard nights

    go build -o ts ./cmd/twinstep
    measure/hard --bin "$PWD/ts" --seed SEED

| the median of time over the limit | 7e138947 | e757baa5 | **fb793558** | target |
| --- | --- | --- | --- | --- |
| `few_runs` | 2.65, of four | 2.10 | **1.94** | 1.5 |
| `changing_fleet` | 1.56 | 1.41 | **1.42** | 1.4 |
| `many_lost` | 2.22 | 1.71 | **1.74** | 1.45 |
| `thin_uplinks` | 2.57 | 1.81 | **1.73** | 1.4 |
| `late_turn` | 1.76 | 1.74, of three | **1.74** | 1.5 |
| `small_beside`, the worst small batch | 21.8 | 11.2, of three | **12.4, of three** | 4 |

`measure/hard` counts a failed night as endless. By that rule, the four short medians are 2.69, 1.86, 16.9 and 17.9, from top to bottom and left to right.

| seeds 48311 to 48315 | 7e138947 | e757baa5 | fb793558 |
| --- | --- | --- | --- |
| `few_runs` | 2.69, 2.90, failed, 2.30, 2.62 | 2.23, 1.74, 2.10, 1.91, **3.10** | 1.67, 2.32, **2.79**, 1.88, 1.94 |
| `changing_fleet` | 1.64, 1.52, 1.56, 1.69, 1.40 | 1.56, 1.43, 1.40, 1.36, 1.41 | 1.43, 1.42, 1.36, 1.43, 1.37 |
| `many_lost` | 2.49, 2.07, 2.79, 2.22, 2.03 | 1.64, 1.84, 1.65, 1.74, 1.71 | 1.83, 1.74, 1.88, 1.70, 1.67 |
| `thin_uplinks` | 2.51, 3.61, 2.96, 2.57, 2.03 | 1.63, 1.81, 1.82, 2.04, 1.63 | 1.65, 1.69, 1.73, 1.85, 2.12 |
| `late_turn` | 1.67, 1.76, 2.05, 1.91, 1.71 | 1.74, 1.86, failed, failed, 1.74 | 1.74, 1.70, 1.83, 1.81, 1.67 |
| `small_beside` | 26.4, 19.5, 21.8, 11.7, 26.4 | failed, failed, 9.0, 11.2, 16.9 | failed, 17.9, 9.1, failed, 12.4 |
| its large batch, which has no target | 2.27, 1.76, 1.98, 2.33, 2.47 | failed, failed, 2.46, 2.48, 2.46 | |
| the same, in seconds | 131, 102, 113, 133, 143 | failed, failed, 140, 142, 141 | failed, 117, 123, failed, 92 |

The limits were 54 to 60 s, and `host_slowed` was 0.99 to 1.02.

- **`many_lost`** is better on every seed, and the ranges are apart. It takes 2.26 to 2.32 runs for each job, where it took 2.45 to 2.53.
- **`thin_uplinks`** has fallen by a third, and its new median is well below the old range. Lies and recalls still hold up most of its last jobs.
- **`changing_fleet`** misses by 0.02. The old commit's best seed was as good as the new median.
- **`few_runs`** varies too much to size its gain. One seed gave 2.10 and 2.79 on the two new commits, and another 3.10 and 1.94. The old commit's 2.65 is also well above the 2.14 of [810e1c4c on other seeds](hard-nights-on-810e1c4c.md). In both of the worst new nights, the last two jobs had a lie.
- **`late_turn`** still ends with recalls, lies and fourth runs.

## Seven nights failed

Six ended with `Device or resource busy`, when `remove` in [`throttle.py`](../../measure/throttle.py) took away a control group. The seventh could not start, because one of those groups was left over and a process id had come round again.
The rig removes its groups before it checks the promises, so these nights have neither a figure nor a check. Such an error would also hide an earlier one. None was played again on the same commit.

It was always the group of worker 22, the last and trusted one. That happened in one of 30 nights on 7e138947, and in five of 59 on the new commits. Four of those five were `small_beside`.

**The likely cause is a race in the rig, but that is not proved.** `remove` waits up to 10 s for `cgroup.procs` to be empty, and then tries once. The last worker's group is the first of the workers' to go, so it has had the least time.
During fb793558's nights we read that group twice a second, once the nodes' groups had gone. We never saw a process in it, though two nights failed, and both groups were empty afterwards. So no process stayed for 10 s.
Waiting for `populated 0` in `cgroup.events` may mend it. We have not tried that.

## A twentieth of `night`

There was no time for a fifth. The two commits ran alternately, on the second machine.

    make -C examples build/ocean
    measure/accept night --scale 0.05 --program examples/build/ocean --no-limits --bin "$PWD/ts" --seed SEED

| seeds 59421, 59422, 59423 | 7e138947 | fb793558 |
| --- | --- | --- |
| **`ratio`** (the target is 1.08 in full) | 1.174, 1.147, 1.165 | 1.180, 1.149, 1.147 |
| `raw_ratio` | 1.244, 1.138, 1.091 | 1.034, 1.120, 1.101 |
| `host_slowed` | 1.046, 0.981, 0.925 | 0.866, 0.964, 0.948 |
| `wall_s` | 67.9, 53.1, 58.1 | 56.3, 49.0, 59.5 |
| a bare run, s | 0.437, 0.373, 0.426 | 0.436, 0.350, 0.433 |
| `fleet_work` | 1.073, 1.074, 1.093 | 1.085, 1.065, 1.069 |
| `coordinator_cpu` | 2.6, 2.3, 2.4% | 2.4, 2.9, 2.4% |
| `coordinator_mb` | 186, 237, 191 | 183, 240, 185 |
| `gap_s` | 0.59, 0.44, 0.44 | 0.43, 0.41, 0.65 |
| `tail99_s` | 0.87, 0.61, 0.29 | 0.28, 0.60, 0.61 |
| verdicts of a fault | 5, 4, 4 | 3, 2, 6 |
| verdicts of drift | 14, 8, 7 | 8, 17, 9 |

All 2,000 jobs were accepted each time, the promises held, and every cheat was named. The new median of 1.149 lies within the old range, so it shows neither a gain nor a loss.
The two ends weigh more in so short a night. Do not compare these ratios with the target, or with [those of a fifth](the-redesign-against-810e1c4c.md#a-fifth-of-night).
