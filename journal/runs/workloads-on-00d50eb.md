# Seven workloads of `accept`, on 00d50eb

They ran on a machine whose 32 cores had a load of 70 to 310, so they say nothing of speed. `night`, `calm`, `volunteers`, `boinc_short` and `boinc_long` were not run.

These ran on six cores with `--no-limits`. Each kept the promises, and had every job accepted.

| workload | seed | jobs | wrong outputs | fault verdicts |
| --- | --- | --- | --- | --- |
| `drift` | 269453 | 4,400 | 0 | 2 |
| `silent` | 356386 | 1,200 | 0 | 0 |
| `one_party` | 398820 | 2,000 | 0 | 90 |
| `crashes` | 230471 | 15,050 | 0 | 45 |
| `real_size` | 699828 | 81 | 0 | 3 |
| `boinc_shared_fault` | 751031 | 30 | 0 | 12 |

`small_batches` ran with seed 14116 and its limits, and **missed two**. All 3,218 jobs were accepted, and none was wrong.

- `replayed` was 0.25%, against 0.1%. That is 8 jobs. In each, a member of the pair had missed its deadline, and its root came in while the replay that it was owed was running.
  Promise 2 required those replays when they began. `accept` counts a replay as owed only if that root never came.
- `coordinator_cpu` was 4.9%, against 3%. It includes the replays, and 4.3% of the jobs were owed one. By arithmetic those are 2.2 of the 4.9.

Neither limit was changed. The run has yet to be made on an idle machine.
