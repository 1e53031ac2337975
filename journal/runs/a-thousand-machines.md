# The night on a thousand machines

The largest real fleet so far was [300 machines](separate-machines.md), with a much older version. This entry was begun before any machine was asked for.

## The questions

One machine of 32 cores cannot answer these.

1. **Do the ratio and the start hold with 1,000 real processors and links?** On 32 cores a fifth of `night` has a ratio of 1.09 to 1.12, against a target of 1.08.
   The drills have had 30,000 workers, but those sleep, and share one loopback. The simulator's processors and links are our own assumptions.
2. **What do real power cuts do to the new writes?** Those are the leader's log and pieces, and the workers' traces, prefixes and checkpoints.
   A killed process keeps what it has not synced, so no test on one machine can show a missing sync.
3. **Does the jail give the same roots on Intel and on AMD?** No Intel processor has ever run it.

The second needs only a few machines, so a rehearsal on about twelve asks it first. The third needs a fleet that happens to have both kinds. Only the first needs the thousand, and they run the night once.

## The plan

The model is the lab's own C build, `examples/build/ocean`, in the jail. The night has cheats, drift, 5% of packets lost, machines that leave for good, about 1% of trusted slots, and a power cut
on the leader and on some workers. Every output is compared with a bare run, and every verdict with what the cheats confess. What was accepted before the cut must be the same after it.
Processors differ, so the ideal comes from each machine's own bare speed and from the time that it was there.

## The answers

**1,000 machines could not be had: the pool gave at most 500.** The night ran once on those, at `a726e658`, with half of the jobs.

1. **The ratio was 1.12, which misses the target of 1.08.** That is what 32 cores have. The start held: 497 jobs had started after 3 s.
2. No power cut changed or lost a result, here or in the rehearsal.
3. Not answered. Every machine was an AMD EPYC, so still no Intel processor has run the jail.

## The night on 500 machines

491 VMs of one core worked, for five owners in shares of 4:3:2:1:1, each with `reorder:rate=0.0025`. Five more were trusted, and the nodes' own slots were drained. The three nodes had eight cores each, and the lab had four.
Ten rogues shared the cores of ten workers: two each of `lie`, `flip`, `mute` and `stall` at a rate of 0.1, and of `slow:factor=20`. `deploy/measure/night.py`, which [`measure/hosts`](../../measure/hosts/README.md) has replaced, made the measurement.

The 20,000 jobs had 2.1 to 3.9 million steps. The mean bare run took from 3.9 to 6.7 s, depending on the VM. The workers' links lost 5% of packets each way. They were tunnels, with round trips of 2 ms or more and an MTU of 60,000 bytes.
Groups of 20 machines lost their power for good after 40, 110, 170, 240 and 305 s. Another 25 lost it for 10 s after 75 s, and so did the leader after 200 s.

| | |
| --- | --- |
| time | 520.3 s |
| **ratio** | **1.119** (ideal 465 s), or 1.129 raw |
| outputs equal to a bare run's | 19,837 of the 19,837 whose bare runs were gathered |
| results and verdicts that changed, with all of them read every few seconds | 0. At the leader's cut, 6,778 jobs had ended. |
| lies and flips confessed, and named at their step | 5 and 5, in at most 5 rounds; all the evidence verified |
| runs that confessed to summing in the wrong order, and were ruled to be drift | 80 and 80 |
| mute runs, and those refuted in their absence | 4 and 4 |
| honest workers convicted | 0. One that had left had a run refuted in its absence. |
| results recalled, and confirmed | 47 and 47 |
| lost runs that a trusted worker finished from their prefix; trusted replays | 72; 208 |
| first result; longest pause in results | 10.8 s, which is two runs in turn; 1.4 s, at the leader's cut |
| each node | 0.18 to 0.28 of a core, 1.4 at the peak, and at most 450 MB. Together that is 0.2% of the fleet's work. |

**Four more VMs were lost during the night, unplanned, and their records with them.** So `night.py check` failed, for want of 163 bare runs. It left those machines out of the ideal, and printed 1.110.
The table counts them at the fleet's mean speed: three to the end, and one until its planned departure. The ideal leaves out the trusted machines. With them the ratio would be 1.13.

Where the 55 s over the ideal went:

| | about |
| --- | --- |
| The end: the last jobs start at 500 s, and each needs two runs in turn. From 510 s the fleet is 92% idle. | 6 s |
| `submit --out` ends 5.2 s after the batch does. We did not find out why. | 5 s |
| The start. | 2 s |
| Other idle time, most of it the 25 machines' cut. Otherwise the fleet is 99.9% busy, and 99.7% across the leader's cut. | 1 s |
| The worker's own process. | 3.5 s |
| The hosts' stolen time, a kernel thread of the VMs, their agent and the tunnel. | 7 s |
| The rest is the jailed runs' time over that of bare ones, and runs that were not used. We did not measure it apart. | 30 s |

So the size of the fleet cost little. The scheduler kept every machine busy, and the largest part is the cost of each run, about 6%, which one machine can study.

## Power cuts in the rehearsal

That had 15 VMs, at `6db983a2`: three nodes, the lab, one trusted worker and ten others, with five rogues and 5% loss. Results were read about three times a second.

| batch | cuts | |
| --- | --- | --- |
| 200 runs of 6 s | the leader; three workers; two workers for good | 5 lies and flips named at their step, and 5 drifts |
| 20 runs of a minute, and 20 of `coast.c` with 20 MB of input and 8 MB of output, side by side | all three nodes at once, five times; groups of workers, five times; the trusted worker; two workers for good | 16 runs went on from a checkpoint. Traces that were cut short were deleted. |

Every output equalled its bare run, nothing changed once read, and no verdict was unjust. The rehearsal's times mean nothing, since the next bare runs began before the first batch had ended.
Only the rehearsal had runs long enough for checkpoints, and large files. So **those were not cut on the final code,** in which a short run's trace is synced less often.

It found one limit. A step function reserves disk for 64 bytes of sums at every step, and twice that to start a job. Runs of 28 to 52 million steps asked for 4 GB and more, and waited on workers that had 4.2 GB.
`status` said why, and they ran once the workers had `--disk 0`.

## Processors

The 496 machines whose records we have were of AMD's family 25, model 1, with no AVX-512, and the lost four had said the same. The rehearsal's, and the machine that builds the corpus, were of family 26, model 2, which has it.
`TestKeptBuilds` gave all 36 pinned roots on both, and every worker reproduced the golden trace. Scripts and ranks were not run on family 25, and no job was paired across the two.

## Installed outside the checkout

At `a726e658`, on Linux on x86-64:

| | |
| --- | --- |
| from the archive of `deploy/release.sh`, and by `go install` from a git URL, which was a local clone's | Each ran the demo, and the README's ensemble, with 100 of 100 outputs equal to native runs. |
| `go run ./cmd/twinstep demo` in a fresh clone, with nothing but Go on the `PATH` | passes |
| `go test ./...` there, with Go and Debian's essential tools, but no C compiler, Perl or Python | passes, in 7 min 13 s on two cores of a loaded machine |

With nothing at all but Go on the `PATH`, seven tests failed at `ce15885a`, for want of `sh`, `bash`, `sleep` or `nproc`. We left them so.

## Mistakes in measuring

- The 500 machines were held for about 50 minutes, and stood idle for more than half of that, between the bare runs and the night. The probes ran throughout, and saw the same speed in both, to 0.1%.
- The bare runs' records should have been gathered before the night.
