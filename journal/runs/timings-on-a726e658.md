# Timings on a726e658

All ran on one VM with 32 threads of an AMD EPYC (family 25), which ran nothing else. Its host had other tenants. Every run accepted all its jobs, and no output was wrong.

## With their limits: both fail

One run each.

| | limit | ratio (raw) | coordinators | workers' time | a bare run | seed |
| --- | --- | --- | --- | --- | --- | --- |
| `measure/accept night --scale 0.2 --program examples/build/ocean` | 1.08 | **1.120** (1.026) | 1.5%, of 2 allowed | 1.075 | 0.45 s | 670046 |
| `measure/accept real_size --scale 0.25` | 1.20 | **1.465** (1.285) | **6.5%**, of 1.5 allowed | 1.207 | 42 s | 34366 |

The night's 8,000 jobs took 231 s, with 39 drifts and 4 faults, and met every other limit. A worker wrote 1.76 MB a run.

The 108 jobs of `real_size` took 363 s. **Three were replayed though no replay was owed, and the limit is none.** There were also three faults. [The cause](where-small-nights-lose-time.md) was found later.
Its limits are meant for 432 jobs. During the 818 s that held this run, the VM's threads waited 247 s in all for the host's, which is 1% of their time.

## Against earlier versions

The versions ran in turn, with today's harness (`--bin`, `--no-limits`) and a new seed for each run. **The time ran out in the third round, so a726e658 has two runs and not three.**
The batches are so small that their start, tail and faults weigh far more than in a night. Raw ratios are in brackets.

| `calm --scale 0.01`: 400 jobs | ratio | seconds | coordinators, % |
| --- | --- | --- | --- |
| a726e658 | 1.214 (1.250), 1.306 (1.278) | 13.7, 14.5 | 1.9, 2.0 |
| f12b5150 | 1.348 (1.351), 1.292 (1.287), 1.343 (1.292) | 13.3, 12.1, 12.4 | 2.0, 1.9, 1.9 |
| 7d183a9 | 1.250 (1.240), 1.258 (1.295), 1.367 (1.272) | 12.6, 12.1, 12.0 | 1.9, 1.8, 2.0 |
| 1a6bec6 | 2.242 (2.431), 2.386 (2.534), 2.301 (2.523) | 25.0, 24.0, 24.3 | 3.6, 3.9, 3.5 |

The first three cannot be told apart. A bare run took 0.44 to 0.45 s in the turns of a726e658, and 0.37 to 0.41 s in the others.

| `night --scale 0.01`: 400 jobs | ratio | seconds | coordinators, % |
| --- | --- | --- | --- |
| a726e658 | **1.595** (1.578), **2.307** (2.133) | 17.0, 23.0 | 5.5, 6.6 |
| f12b5150 | 1.504 (1.570), 1.793 (1.681), 1.676 (1.591) | 15.1, 16.1, 15.1 | 4.2, 5.7, 5.6 |
| 7d183a9 | 1.340 (1.301), 1.369 (1.400) | 14.0, 14.6 | 2.8, 2.9 |
| 1a6bec6 | 2.121 (2.319), 2.826 (2.752)* | 25.8, 31.1 | 3.7, 4.4 |

**So small a night is slower than at 7d183a9,** by 3 and 8 s, and no faster than at f12b5150.

| `real_size --scale 0.02`: 9 jobs, so many cores idle | ratio | seconds | workers' time |
| --- | --- | --- | --- |
| a726e658 | 4.14 (4.62)*, 7.74 (7.61) | 44.6, 81.4 | 1.09, 1.25 |
| f12b5150 | 4.10 (4.35)*, 9.70 (9.68) | 42.7, 92.7 | 1.11, 1.38 |
| 7d183a9 | 4.36 (4.57)*, 7.79 (7.97) | 44.0, 83.9 | 1.17, 1.22 |

That mostly shows whether a cheat struck. In the runs with a star none did, and the harness failed them for that.

1a6bec6 ran its built-in model, and each of the others its own build of the C model. It has no `owner add --slots`, so its copy of the harness left that flag out.

## Not run here

None of the three in full, no larger part of `calm`, and none of `idle_fleet`, `idle_cores`, `boinc_long`, `lab_night` and `large_night`.
