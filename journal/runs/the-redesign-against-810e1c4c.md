# The redesign against 810e1c4c

**The question.** [On 1,000 workers](the-night-with-both-ends-overlapped.md#tiny-runs) the nodes ended 2,100 tiny jobs a second, against 3,700 before, but on slower hosts. Is the code to blame? And what has changed in `night` and the hard nights?

**The answer, on 02aa4f02.** The rate for tiny jobs is no lower. The hard nights show no gain, and all six still miss their targets. A fifth of `night` shows no gain either, and may have lost 1%.

The two commits ran alternately, the old one first, with no warm-up, on a quiet machine of 32 cores (AMD EPYC). The tiny jobs had one such machine, and the nights another. These are all the runs.
Every run exited 0, so every output was right and the promises held. "Waited" is how long the machine's cores waited for their host during the whole command, summed over the cores.

## Tiny jobs

    go build -o ts ./cmd/twinstep
    ulimit -n "$(ulimit -Hn)"
    TMPDIR=$(mktemp -d -p /dev/shm) ./ts drill load --workers 1000 --jobs 60000

| | 810e1c4c, runs 1 to 3 | 02aa4f02, runs 1 to 3 | change of the median |
| --- | --- | --- | --- |
| **jobs a second** | 4,753; 5,291; 5,612 | 5,425; 5,433; 5,935 | +3% |
| the leader's processor time for a job, µs | 543, 461, 435 | 485, 506, 449 | +5% |
| the same for node 2 | 455, 412, 389 | 430, 403, 396 | −2% |
| the same for node 3 | 444, 418, 379 | 405, 406, 370 | −3% |
| the leader's peak memory, MB | 628, 620, 600 | **655, 669, 676** | +8% |
| submission, s | 1.7, 1.3, 1.4 | 1.0, 1.3, 1.1 | −21% |
| from there to the last job's end, s | 13.3, 11.0, 11.5 | 11.6, 11.9, 10.3 | +1% |
| from grant to acceptance, the median, s | 1.84, 1.60, 1.67 | 1.61, 1.53, 1.46 | −8% |
| the same, the 99th percentile | 3.82, 3.01, 3.65 | 3.21, 3.24, 3.02 | −12% |
| waited, s | 1.9, 0.6, 8.1 | 0.5, 22.1, 1.5 | |

The new medians of the rate and of processor time lie within the old ranges, so they show neither a gain nor a loss. The leader's memory was higher in every run.

**This does not clear all of the code.** The drill downloads only after the batch has ended, and on 1,000 workers the nodes served the download during the night. That remains a possible cause, beside the slower hosts.
Nor has the drill any real network or disk, and its steady state lasts only 6 to 8 s.

## A fifth of `night`

Both commits were driven by the `measure` folder of 02aa4f02. In each round, a commit played the hard nights and then this.

    make -C examples build/ocean
    measure/accept night --scale 0.2 --program examples/build/ocean --no-limits --bin "$PWD/ts" --seed SEED

| seeds 7101, 7102, 7103 | 810e1c4c | 02aa4f02 |
| --- | --- | --- |
| **`ratio`** (the target is 1.08 in full) | 1.115, 1.111, 1.116 | **1.130, 1.135**, 1.099 |
| `raw_ratio` | 1.078, 1.077, 1.022 | 1.082, 1.163, 1.231 |
| `host_slowed` | 0.954, 0.958, 0.905 | 0.945, 1.011, 1.107 |
| `wall_s` | 233, 223, 220 | 250, 253, 230 |
| a bare run, s | 0.433, 0.415, 0.431 | 0.463, 0.435, 0.373 |
| `fleet_work` | 1.068, 1.066, 1.065 | 1.073, 1.080, 1.055 |
| `coordinator_cpu` | 1.6, 1.6, 1.7% | 1.8, 1.6, 1.7% |
| `coordinator_mb` | 263, 300, 302 | 278, 292, 286 |
| `gap_s` | 0.62, 0.45, 0.60 | 0.65, 0.49, 0.47 |
| `tail99_s` | 1.49, 1.52, 2.10 | 1.48, 1.65, 1.19 |
| verdicts of a fault | 3, 4, 3 | 4, 3, 8 |
| verdicts of drift | 42, 40, 43 | 51, 30, 40 |
| waited, s | 47, 16, 15 | 185, 91, 6 |

All 8,000 jobs were accepted each time, and every cheat was named.

The new median is 1.3% higher, which is outside the old range, and the new commit took more seconds in every pair. But a bare run took from 0.37 to 0.46 s, so the host's speed changed by far more than that.
The two worse runs are also those that waited longest for the host, and the third was the best of all six. So these runs neither show a small loss nor rule one out.

## The hard nights

    measure/hard --bin "$PWD/ts" --seed SEED

There was time for only two seeds. The clock decided that, by a rule that was set before the first run.

| time over the limit, seeds 7101 and 7102 | 810e1c4c | 02aa4f02 | [six other seeds on 810e1c4c](hard-nights-on-810e1c4c.md) | target |
| --- | --- | --- | --- | --- |
| `few_runs` | 2.06, 2.15 | 2.11, 1.90 | 1.77 to 2.37 | 1.5 |
| `changing_fleet` | 1.61, 1.67 | 1.69, 1.64 | 1.57 to 1.72 | 1.4 |
| `many_lost` | 2.27, 2.16 | 2.15, 2.22 | 2.06 to 3.04 | 1.45 |
| `thin_uplinks` | 2.76, 2.41 | 2.89, 2.21 | 1.99 to 3.37 | 1.4 |
| `late_turn` | 1.75, 1.74 | 1.81, 1.85 | 1.72 to 2.04 | 1.5 |
| `small_beside`, the worst small batch | 16.5, 21.2 | 20.0, 19.9 | 12.1 to 32.0 | 4 |

| | seconds, 810e1c4c | seconds, 02aa4f02 | runs for each job, 810e1c4c | the same, 02aa4f02 |
| --- | --- | --- | --- | --- |
| `few_runs` | 119, 124 | 122, 110 | 2.19, 2.16 | 2.19, 2.23 |
| `changing_fleet` | 91, 94 | 95, 92 | 2.07, 2.16 | 2.07, 2.11 |
| `many_lost` | 124, 118 | 116, 120 | 2.47, 2.50 | 2.53, 2.45 |
| `thin_uplinks` | 155, 133 | 165, 124 | 2.15, 2.08 | 2.13, 2.10 |
| `late_turn` | 100, 99 | 103, 102 | 2.38, 2.38 | 2.43, 2.43 |
| `small_beside`'s large batch | 127, 159 | 125, 106 | 2.19, 2.16 | 2.16, 2.19 |

The limits were 54 to 58 s, and `host_slowed` was 1.00 to 1.02. The summary of `measure/hard` leaves out `coordinator_cpu`, so we do not have it.

The new commit was better in five of the twelve pairs, and each of its ratios lies within the range of the old one's other seeds. Only `late_turn` was worse on both seeds, by 4% and 7%.
Two seeds cannot show a change of a tenth. They do show that no target is near. The last jobs still have the same causes: a lie, a third run, a slow machine, or a wait behind another run.
