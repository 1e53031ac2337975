# Figures from earlier versions

These were once in [Performance](../../docs/performance.md), which has the present ones. Their limits are those of their day.

## At 3e35aad

These are all the timed runs that we made at `3e35aad`. **A figure in bold misses its limit.** In none of them was an output wrong, an honest worker blamed, or a job given up.
[The journal](full-size.md#on-the-final-code) says where the time goes, and has [the figures of earlier versions](earlier-figures.md).

The machines were AMD EPYC VMs (mostly family 26) on shared hosts, whose speed moved by up to 13% during a run. A short probe [corrects for that](../drifting-hosts.md), and the raw ratio is in brackets.
Where one VM is named, it also ran three coordinators and the client.

| workload | limit | ratio | |
| --- | --- | --- | --- |
| `real_size` in full on 32 cores: an executable with 100 MB, two cheats, 5% loss, a killed leader | 1.20 | 1.09 (1.11) | Coordinators 1.1% (limit 1.5). Stored 15 MB a job (limit 30). Written 8 MB a run (limit 250). The host was slow, with bare runs of 36 s, so fixed costs weighed less. |
| that model on 12 two-core VMs, 60 ms away at 20 Mbit/s: 96 jobs of 50 to 57 s | 1.30 | 1.14 (1.18) | The slots were idle for 8% of the time, mostly at the end. |
| the same, where one of the 12 lies in half of its runs | none | 1.48 (1.53) | All three lies were named at their step, and no honest worker timed out. The ideal still counts the convicted machine. One job's delivery took the last two minutes. |
| the modelled night of such a model: 40,000 runs of 15 minutes, churn, attackers, 24 trusted cores | 1.10 | 1.07, 1.08, 1.09 | Three seeds of the **simulator**. It charges nothing for the jail, which cost 3% on shorter runs of that model, or for the lab's download. |
| MITgcm's gyre, 104 jobs of 11 s on an 8-core VM | 1.20 | 1.10, 1.10 (1.18, 1.10) | Two VMs. Every file but the printed log, which has times, equalled the bare run's. |
| miniWeather, 104 jobs of 8 s on an 8-core VM | 1.20 | 1.13, 1.09 (1.06, 1.19) | The same. |
| the C ocean model's night with faults on 100 one-core VMs: five cheats, drift, 5% packet loss, and a power cut on the leader | 1.20 | **1.204** (1.214) | All 40,000 outputs were right. The longest pause in results was 1.1 s. The coordinators and the client had two cores each. |
| `boinc_long` on 12 cores, with `--both-at-once` | 1.11 | **1.22, 1.22, 1.26** (1.19, 1.22, 1.29) | These ran beside the next row and the tests, on other cores of one VM. |
| the same, paired blind | 1.25 | **1.251, 1.33, 1.43** (1.21, 1.42, 1.52) | |
| `boinc_long` cut to 8 workers and 24 jobs, on an 8-core VM, with `--both-at-once` | 1.11 | **1.16, 1.18, 1.17** (1.15, 1.16, 1.18) | Three VMs. The limits are for 12 cores, where the coordinators and the driver weigh less, by about one point. |
| the same, paired blind | 1.25 | **1.33, 1.29, 1.33** (1.46, 1.16, 1.26) | The slots were idle for 12 to 13% of the time, which is about one more run. |
| a twentieth of `calm`, and of `night`, with the C ocean model on 32 cores | 1.10 and 1.13, in full | **1.23** (1.15), **1.28** (1.25) | Coordinators **2.4%** (limit 1.5) and 3.5%. Each batch took only 45 s, so its start and end weigh much more than in a full night. |
| `volunteers`, on 32 cores of family 25 | 1.25 | 1.10 (0.96) | |
| `silent`, on the same | none | 1.05 (1.07) | No job ran on a coordinator, and they took 0.8% (limit 2). |
| `crashes`, on the same: 80,050 short jobs | none | 1.35 (1.38) | The longest pause in results was 2.8 s. |
| `small_batches`, on the same | none | 2.13 (2.29) | **Coordinators ran 0.5% of the jobs themselves** (limit 0.1), and the last 1% took 62 s. They took 2.2% (limit 3). |

**Not measured on this code:** `calm` and `night` in full. We stopped each at 15 minutes, which was too soon. When last run in full, on 8 cores, both missed their limits.

[`measure`](../../measure/README.md) has the named workloads. `deploy/measure` had the script for separate machines, which also timed MITgcm and miniWeather. For the simulator:

    go test ./internal/testbed/sim -v -full -seed 1 -run 'Scenario/^executable-night'

## The first runs of a large executable, and of the C model in full

These are from before one small change to the order of a batch's last jobs (`443238a`). **Most limits on speed are missed.** No run accepted an output that we found wrong, blamed an honest worker, or gave up a job.
[The journal](full-size.md) says where the time goes.

The machines were AMD EPYC VMs on shared hosts, whose speed moved by up to 40% during a run. The acceptance driver corrects for that with a small probe, which does not see the host's memory bandwidth. Its uncorrected ratio is in brackets.
Where one VM is named, it also ran three coordinators and the client. The limits were set for 16 or 32 cores. We could run the full workloads only on 8, where the cheats and the coordinators weigh two to four times as much.

| workload | commit | limit | ratio | |
| --- | --- | --- | --- | --- |
| `real_size` in full, on 8 cores: an executable with 100 MB, two cheats, 5% loss, a killed leader | `79725d2` | 1.20 | **1.22** (1.23), **1.22** (1.31) | Coordinators **2.7% and 2.4%**, for a limit of 1.5%. Stored 29 and 22 MB a job (limit 30). Written 16 and 13 MB a run (limit 250). |
| the same, earlier | `36b4b62` | | 1.10 (1.48) | 2.3%. With steps named by hand, `990760a` had 1.28 (1.31) and 3.6%. |
| 15% of it, on 32 cores | `79725d2` | | 1.36 (1.30) | 1.7%, 13 MB and 7 MB. That is only two jobs for each core. |
| that model on 12 two-core VMs, 60 ms away at 20 Mbit/s: 96 runs of a minute | `9acb73e` | 1.30 | **1.43**, uncorrected | Bare runs were 25% slower just afterwards than before. It was 1.64 at `1fffd0c`. |
| the same | `79725d2` | | no valid ratio | Two of the VMs were lost on the way. The batch ended after 714 s, and the 80 outputs that we could still compare were right. |
| the same, where one of the 12 lies in half of its runs | `36b4b62` | | 1.93, uncorrected | All five disputes named their step, and no honest worker timed out. This was before [checks started sooner](../first-checks.md). |
| the modelled night of such a model: 40,000 runs of 15 minutes, churn, attackers, 24 trusted cores | `43c44b8` | 1.10 | 1.08, 1.08, 1.07 | Three seeds of the simulator. It does not charge for the jail. |
| MITgcm's gyre, 104 jobs on 8 cores | `43c44b8`, `79725d2` | 1.20 | **1.23, 1.26**, uncorrected | Bare runs were 1% and 17% slower afterwards. |
| miniWeather, 104 jobs on 8 cores | `43c44b8` | 1.20 | 1.16, uncorrected | Its outputs were all alike, and matched 90 of the bare runs. The other 14 bare runs differed from those, and we did not find out how. |
| `calm` in full, on 8 cores, with the C ocean model in the jail | `24737ae` | 1.10 | **1.21** (1.09) | Coordinators **2.0%**. |
| 4% of it, on 32 cores | `36b4b62` | | 1.13 three times (1.08, 1.18, 1.05) | Coordinators 1.3 to 1.4%. |
| `night` in full, on 8 cores | `24737ae` | 1.13 | **1.17** (0.87) | The last 1% took **15 s**, for a limit of 12. |
| the night with faults on 100 one-core VMs: 5% packet loss, and a power cut on the leader | `7ae6359` | 1.20 | **1.42**, uncorrected | All 40,000 outputs were right. The longest pause in results was 0.9 s. The coordinators had two cores each. |
| `boinc_long` on 12 cores, with `--both-at-once` | `9acb73e` | 1.11 | **1.12**, 1.06, **1.12** (1.11, 1.00, 1.62) | These ran beside the next row, on other cores of one VM. |
| the same, paired blind | `9acb73e` | 1.25 | 1.22, 1.19, **1.32** (1.21, 1.16, 1.80) | The host slowed by a third or more in the last run. |

Smaller runs on 8 cores had 1.13 and 1.31 for `calm` (8% and 4% of it), 1.19 for `night` (8%), and 1.75 for `real_size` (30%).

`real_size` at 40% of its size, in turn with the version before on each of three 8-core VMs:

| | ratio | uncorrected | coordinators | stored for a job | written for a run |
| --- | --- | --- | --- | --- | --- |
| `1fffd0c` | 2.70, 1.79, 1.70 | 2.36, 1.93, 1.50 | 15 to 20% | 199 to 240 MB | 704 to 837 MB |
| `43c44b8` | 1.64, 1.58, 1.52 | 1.72, 1.31, 0.89 | 4.5 to 5.1% | 27 to 45 MB | 16 to 25 MB |

The disk was full for a while in the run that had 2.70. `deploy/measure` had the script for separate machines, which also timed MITgcm and miniWeather. For the simulator:

    go test ./internal/testbed/sim -v -full -seed 1 -run 'Scenario/^executable-night'

## How the rest were taken

The figures below are from commit `790f358`, unless they name another, and so from earlier schedulers. Except on separate machines, each run had one VM with
32 hardware threads of an AMD EPYC: three coordinators with real fsync, every worker, and the client, over loopback. Every accepted output was checked.

The bare runs are the model's reference in C, timed straight before the batch. On these VMs one takes from 0.17 to 0.43 s, depending on what
else the host is doing, so a ratio can be a tenth or two too high or too low. The workers run the model in Go, which takes 0.92 times as long as the reference
on a busy host and 1.09 times on a quiet one. That is part of every ratio here, and has nothing to do with verification
([journal](../model-alignment.md)).

## The lab's own build

The same model in C, built as `examples/build/ocean` with the reference's flags, on default workers. These are parts of the night, timed alternately on an idle
AMD EPYC with 32 threads ([journal](../step-functions.md)). They ran with a newer scheduler than the figures further down.

| | ratio, in the order run | not corrected for the host's speed | coordinators' CPU |
| --- | --- | --- | --- |
| calm, 2,400 jobs: a shared library with no sandbox (`3160071`) | 1.62, 1.51, 1.52 | 1.81, 1.49, 1.51 | 3.6 to 4.0% |
| calm, 2,400 jobs: **in the jail** (`aeeb1c2`) | **1.13, 1.13, 1.14** | 1.17, 1.13, 1.12 | 1.2 to 1.3% |
| with faults, 1,400 jobs: a shared library | 1.55, 1.47, 1.50 | 1.63, 1.53, 1.44 | 4.5 to 4.6% |
| with faults, 1,400 jobs: **in the jail** (`8061966`) | no figure, **1.24, 1.20** | 1.22, 1.12 | 1.9 to 2.0% |
| with faults, 4,000 jobs: **in the jail** (`b257561`), one run | **1.17** | 1.15 | 1.7% |
| 36 runs of 16 million steps on 12 cores, in the jail; two at once, on different cores | **1.07, 1.09** | 1.08, 1.06 | 0.9% |

The calm night meets its limit of 1.15, and misses the goal of 1.05. **The night with faults misses its limit of 1.18 with 1,400 jobs**, and just meets it with 4,000. The smaller one lasts only 40 to 47 s,
so its start, its end and the five rogue workers weigh far more than in a full night. Its first run in the jail had not finished when we stopped it after 170 s, and we do not know why. In the others every output was
right.

## The full night

40,000 runs of 200,000 steps on 32 honest workers, of whom one owner has a third. In the night with faults, 0.5% of honest pairs
disagree, 5% of messages are lost each way, five more workers lie, flip bits, go mute, stall or crawl, and the leader is killed halfway.

| | calm, two runs | with faults, one run | limits |
| --- | --- | --- | --- |
| time | 848 and 669 s | 825 s | |
| **ratio** | **1.06 and 1.28** | **1.08** | 1.25 and 1.35; the goal is 1.10 |
| wrong results, false blame, jobs given up | 0 | 0 | 0 |
| verdicts | none | 2 faults and 193 drifts, in 4 rounds at most | 6 rounds |
| longest time with no job ending | 0.5 s in both | 0.5 s | 3 s with faults |
| from 99% to the last job | 7.5 and 6.5 s | 7.9 s | 12 s with faults |
| coordinators' CPU, of the ideal | 1.1 and 1.2% | 1.2% | 1.5% when calm |
| largest coordinator, largest worker | 307 MB, 40 MB | 311 MB, 40 MB | 100 MB for a worker |

The first calm night and the night with faults meet every limit, and the goal. But that was **on a busy host, which flatters them**: a reference run took
0.31 to 0.32 s. **The second calm night missed the limit on the ratio**, although it was the fastest of the three. Its reference runs took 0.21 s, and the same
runs took 0.26 s just after it, so the host had slowed in between ([journal](first-full-nights.md#a-second-calm-night-missed)).

## On separate machines

The night with faults on 100 one-core VMs, with 5% packet loss on the workers' links and a power cut on the leader, took 236 s:
a **ratio of 1.22**, against a target of 1.5. Every output and verdict was right, 19 of the 40,000 results rest on a trusted
replay, and jobs stopped ending for 1.4 s at the cut. The bottleneck was the workers' CPU, 94% busy, and five of the hundred were
rogues. One run; two earlier commits had 1.29 and 1.30, on faster VMs ([journal](separate-machines.md)).
The VMs' speeds differed by a factor of two, and their traffic went through tunnels that use their own cores.

The largest fleet was 3,005 workers on 300 one-core VMs, with cheats but no loss and no cut. Three nights took 57 to 58 s:
**ratios of 1.26, 1.29 and 1.29**. Every output was right, and 0.1% of results rest on a trusted replay. The bottleneck was
the workers' CPU, 99% busy, while each coordinator used under one core of eight, and up to 2.6 in the last seconds.

**The night on 1,000 machines has never been run**, so its aim of 2.5 is untested. Four requests for 900 to 1,000 cores all failed
to start. The 300 VMs put only 30% of that load on the coordinators.

## Against the baseline

The calm night at 5% of its size (2,000 jobs, 32 workers), timed alternately on an idle VM. No result was wrong.

| | ratio, in the order run | median | coordinators' CPU, of the ideal |
| --- | --- | --- | --- |
| tag `baseline` | 2.18, 2.18, 2.49 | 2.18 | 3.0 to 3.2% |
| now | 1.18, 1.08, 1.11 | 1.11 | 1.2% |

The Go model itself is up to 5% faster than at the baseline, and that much of the gain is not verification's.

## Beside BOINC

Twelve one-core workers of twelve owners, with the coordinators on the same twelve threads (`taskset -c 0-11`; the VM does not
say which threads share a core). Three runs of each. BOINC 8.3.0, with quorum 2 and its bitwise validator, ran the same model.
**Its figures were measured on another day**, in one or two runs each.

| | twinstep | BOINC, stock | BOINC, tuned |
| --- | --- | --- | --- |
| ratio on 36 long runs (16 million steps: 14 s here, 21 s for BOINC): the fair comparison | 1.18, 1.20, 1.19 | 1.16 | 1.11 |
| ratio on 300 short runs (200,000 steps), where BOINC mostly waits for its timers | 1.22, 1.26, 1.25 | 11.9 | 4.7 |
| 4 of the 12 share one fault: wrong results accepted, of 30 | 0, 3, 1 | 7 | |
| the same: honest workers blamed | 0, 0, 0 | 3 | |

With the built-in Go model, **twinstep was slower than BOINC** on long runs, stock or tuned. With the C model at 9acb73e it was about as fast as a tuned BOINC when it paired as BOINC does ([it is not now](../../docs/performance.md)), and slower when it pairs blind. The host was quiet, where the Go model accounts for about half of the excess; on a busy
one, `c551e04` had 1.05 to 1.13. Two faulty owners who are paired, and agree, are
[beyond what twinstep can catch](../../docs/internals/threat-model.md) without a trusted share. It accepts fewer of their results than BOINC, since each
is convicted as soon as it meets an honest worker.

The nights, the baseline and these loads come from the acceptance workloads, whose driver uses only the command line and is not
in this repository. To time a batch by hand: `twinstep submit`, then `twinstep results --out`.

## From 30 to 30,000 workers

The jobs here take about a millisecond, so that the coordinators are the limit. The lab's real night needs 1.4 jobs a second.
Each worker has its own key and TLS connection. The rows for 3,000 and 30,000 workers were timed alternately.

![Jobs a second stay near 10,000 up to 300 workers, and fall to 8,500 at 30,000](load.svg)

| workers | runs | jobs/s, median | worst | latency p50 / p99 | leader's CPU a job | largest node | all connected in |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 1 | 10,404 | | 0.13 / 0.19 s | 404 µs | 263 MB | 0.2 s |
| 300 | 1 | 10,295 | | 0.33 / 2.4 s | 392 µs | 438 MB | 0.3 s |
| 3,000 | 3 | 9,293 | 8,806 | 0.56 / 1.3 s | 437 µs | 728 MB | 1.7 s |
| 10,000 | 1 | 8,724 | | 0.67 / 1.4 s | 522 µs | 1,285 MB | 5.1 s |
| 30,000 | 3 | 8,514 | 7,718 | 0.77 / 1.4 s | 651 µs | 3,378 MB | 24 s |

Memory is the highest of any run. Latency is from a job's first grant to its acceptance. The target of 5,000 jobs/s is met at
every size, in under 4 GB. By the medians, 30,000 workers keep **92%** of the rate of 3,000, against a target of 80%. Pair by pair it was
**78%**, 92% and 158%: the last, of 13,916 jobs/s, seems to have met a quiet spell of the host. One more pair, run an hour earlier with 100,000 jobs
for the smaller fleet, had 79% ([journal](../scale.md)).

    ulimit -n "$(ulimit -Hn)"
    twinstep drill load --workers 3000 --jobs 200000     # 100,000 jobs at 30 and 300 workers

## With history

Two runs with 3,000 workers, in batches of 200,000 jobs.

| jobs so far | 200,000 | 600,000 | 1.2 million | 1.8 million | 2.2 million |
| --- | --- | --- | --- | --- | --- |
| jobs/s, first run | 9,710 | 15,335 | 12,388 | 12,242 | 12,456 |
| jobs/s, second run | 14,842 | 14,198 | 12,773 | 13,006 | 12,985 |
| largest node, of either | 725 MB | 963 MB | 1,021 MB | 1,038 MB | 1,057 MB |

The target is a rate within 10%. The first run ended 28% above its start and 19% below its best, and **the second 13% below its start**. A new cluster
with no history, run straight after the second, made 12,917 jobs/s, the same as with 2 million jobs. So the host's speed may explain it all, but these runs do not prove that.

Memory rises while the caches fill, and by 10 to 15% more from 600,000 jobs to the end. The leader was then killed, and had caught up 0.3 and 0.5 s
after it was started again. A build without cgo, as released, levelled off about 150 MB higher at an earlier commit ([journal](../history.md)).

    twinstep drill load --workers 3000 --jobs 200000 --history 2000000

## Disputes through a crash

The disputes are held open at mixed depths, and then nodes are killed. Each must resume at its round and end in one verdict, at
the right step. One run of each size.

| open disputes | killed | a leader was up after | all had ended, after a further |
| --- | --- | --- | --- |
| 6,000 | the leader | 0.1 s | 2.0 s |
| 6,000 | every node | 0.9 s | 1.2 s |
| 60,000 | the leader | 0.7 s | 22.5 s |
| 60,000 | every node | 4.3 s | 24.5 s |

To hold the disputes, the drill raises the timeout for an answer so far that nothing is late. The larger one takes 6 minutes.

    twinstep drill disputes --jobs 6000

## A small batch behind a large one

Five batches of 50 jobs, submitted one by one behind the full night on 32 workers, took 1.73, 1.59, 1.65, 1.71 and 2.01 s from `submit`
until `wait` returned. A bare run took 0.37 s of CPU meanwhile, so the target of 5 run times and 1 s was 2.83 s.

## Large states and long runs

All were taken on one busy 32-core machine, on loopback.

**States of 256 MiB**, in a WebAssembly program, through disputes and acceptance on three nodes:

    go test ./cmd/twinstep -run LargeStates -v -state-mib 256

| | measured | if every delivery opens two states (normally one in 16 does) |
| --- | --- | --- |
| the peak memory of a worker with one slot, and of its children | 829 MB | 1,100 MB |
| for comparison: 4 states and 100 MB | 1,174 MB | 1,174 MB |
| the peak memory of a coordinator | 1,422 MB | 1,642 MB |
| the median time of a small batch meanwhile | 58 ms | 79 ms |

**A night in real time**, with 3,000 workers on runs of 5 to 7 minutes. A tenth of them are killed with SIGKILL and come
back, and all coordinators are down for 2 minutes:

    twinstep drill rehearsal

It takes 16 minutes. In one such run, 6,000 runs began and none was thrown away. All 300 that were interrupted resumed,
keeping 2 min 42 s each on average. The three coordinators used 0.68 cores in all, 2.3 in their busiest 5 s, and at most
260 MB each.

## The peak rate

With jobs of a millisecond, three nodes and 3,000 workers on one idle VM of 32 cores made 5,798, 6,018 and 6,134 a second, at `443238a` (`twinstep drill load --workers 3000 --jobs 200000`). That was before workers synced each trace.
