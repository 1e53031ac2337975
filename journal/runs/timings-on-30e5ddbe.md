# Timings on 30e5ddbe, against earlier versions

Each workload ran on a fresh VM with 32 threads of an AMD EPYC (family 25), which ran nothing else. Its host had other tenants.
The versions ran in turn, in three rounds, with the harness of 30e5ddbe (`measure/accept WORKLOAD --scale S --no-limits --bin ...`). Each round had a new random seed, which all versions shared.
Every run is shown, in the order of the rounds. Raw ratios are in brackets. The batches are small, so their start, tail and faults weigh more than in the full workloads, for which the limits are meant.

1a6bec6 ran its built-in model, and each of the others its own build of the C model. It has no `owner add --slots`, so its copy of the harness left that flag out.

## `night --scale 0.05`: 2,000 jobs

| | ratio (raw) | seconds | coordinators, % | wrong outputs |
| --- | --- | --- | --- | --- |
| 30e5ddbe | 1.171 (1.092), 1.132 (1.067), 1.168 (1.130) | 59.1, 46.4, 48.5 | 2.3, 2.3, 2.4 | 0 |
| f12b5150 | 1.313 (1.357), 1.229 (1.163), 1.195 (1.274) | 73.4, 54.9, 53.2 | 5.2, 3.0, 4.7 | 0 |
| 7d183a9 | 1.196 (1.079), 1.186 (1.203), 1.285 (1.131) | 56.2, 51.2, 51.7 | 1.5, 1.3, 1.4 | 0 |
| 1a6bec6 | 2.107 (2.393), 2.412 (2.539), 2.674 (2.229) | 126.8, 112.5, 110.2 | 3.4, 3.5, 3.9 | 0 |

Every run accepted all its jobs and kept the promises. The seeds were 692061, 67431 and 8982.

The worst ratio of 30e5ddbe is below the best of each other version, but its raw ratios and seconds overlap with those of 7d183a9, so a gain over that one is not certain.
A bare run took 0.33 to 0.43 s as the host's speed moved. In the first round of the older versions, the VM's threads waited 137 s in all for the host's, which is 1% of their time.

**At this size it is above three limits of the full night:** 1.08, 2% for the coordinators, and 0.1% of jobs replayed with no replay owed (0.2, 0.2 and 0.3%; f12b5150 had 2.5, 0.6 and 1.3%).
**It costs more than 7d183a9 in three ways:** the coordinators' share; owed replays, for 1.5 to 1.7% of the jobs against none; and 1.8 MB written by a worker for each run against 0.25.

## `calm --scale 0.02`: 800 jobs

| | ratio (raw) | seconds | coordinators, % | wrong outputs |
| --- | --- | --- | --- | --- |
| 30e5ddbe | 1.178 (1.215), 1.220 (1.215), 1.195 (1.214) | 25.5, 23.9, 23.8 | 1.5, 1.4, 1.4 | 0 |
| f12b5150 | 1.223 (1.259), 1.182 (1.133), 1.212 (1.144) | 27.7, 24.7, 21.9 | 1.5, 1.4, 1.4 | 0 |
| 7d183a9 | 1.203 (1.136), 1.188 (1.090), 1.190 (1.151) | 25.3, 21.5, 22.0 | 1.5, 1.4, 1.3 | 0 |
| 1a6bec6 | 2.164 (2.364), 2.266 (2.481), 2.332 (2.532) | 50.6, 47.1, 47.0 | 3.4, 3.1, 3.2 | 0 |

Every run accepted all its jobs and kept the promises. The seeds were 690334, 920037 and 43209. A bare run took 0.37 to 0.45 s.

By ratio the first three cannot be told apart, and all are above the full workload's 1.05. **By the clock, 30e5ddbe was slower than 7d183a9 in each round,** by 0.2, 2.4 and 1.8 s, and its raw ratio was higher in each.

## `real_size --scale 0.037`: 16 jobs

| | ratio (raw) | seconds | coordinators, % | faults | wrong outputs |
| --- | --- | --- | --- | --- | --- |
| 30e5ddbe | 4.16 (3.67), 2.63 (2.78)\*, 3.83 (3.84) | 92.9, 66.6, 105.5 | 6.2, 3.6, 5.5 | 1, 0, 1 | 0 |
| f12b5150 | 3.31 (3.23), 4.01 (3.69), 3.64 (4.73) | 76.2, 101.1, 109.2 | 5.1, 5.9, 4.5 | 1, 1, 1 | 0 |
| 7d183a9 | 2.63 (3.13)\*, 2.88 (2.69)\*, 4.33 (4.31) | 73.6, 72.0, 114.2 | 3.3, 3.3, 5.8 | 0, 0, 2 | 0 |

Every run accepted all its jobs, and none replayed a job. In the runs with a star no cheat struck, and the harness failed them for that alone. The seeds were 217166, 164469 and 779542. A bare run took 23 to 27 s.

**The versions cannot be told apart.** With one run for each core, the time mostly shows whether a cheat struck, and says nothing of the full workload's limit of 1.20. In every version the coordinators' share is above its limit of 1.5%.
In the third round the VM's threads waited for the host's for 3.8% of the older versions' time, and 2.6% of that of 30e5ddbe.

## A fifth of the night, with its limits: it fails

This was one run on another VM of the same kind, with the seed 669382. Its 8,000 jobs took 151 s, with 55 drifts and 7 faults. **The ratio was 1.186, and the limit is 1.08.** It met every other limit: the coordinators did 1.9%, and every replay was owed.
The raw ratio was 0.896, since the probe took a quarter less time in the batch than beside the bare runs. So large a correction makes either figure unreliable. We did not run it again.

## Not run here

None of the three in full. We meant to run `calm` at 0.05 and `real_size` at 0.15, and shrank both to fit three rounds into the time that there was.

## Against the release before

To see whether that fifth showed a loss of speed, `night --scale 0.1 --no-limits` ran in turn with 4f5eb723, on new seeds. It shows none, and no certain gain. No output was wrong.

| | ratio (raw) | coordinators, % |
| --- | --- | --- |
| 9b8b467e, whose product is that of 30e5ddbe | 1.132 (1.106), 1.119 (1.119), 1.107 (1.046) | 1.8, 1.5, 1.5 |
| 4f5eb723 | 1.154 (1.140), 1.134 (1.171), 1.100 (1.055) | 1.7, 1.9, 2.0 |
