# The calm night's two misses

At `c551e04` the calm night had ratios of 1.23 and 1.26, against a limit of 1.25, and its coordinators took 1.8% of the ideal,
against 1.5%. At `8c64e92` it had had 1.09 and 1.3% ([the runs](main-job.md#the-full-nights)). The causes were unrelated.

## The ratio: where the linker put a loop

**Wrong guess.** Neither the model nor the trace had changed, so we suspected the worker's new packs of traces. They were innocent.

**Measuring.** Two clusters on separate cores put the new commit 10% behind twice, and then 13% ahead. A VM's thread is fast or slow
by a third, depending on whether its sibling is busy, and a worker stays on its thread. What worked was to pin all contenders to the
*same* thread, so that they take turns every few milliseconds, and to do that on 24 threads at once.

A profile had the model's four loops in different proportions in the two builds. Go aligns functions to 32 bytes, and all four had moved
by half a cache line. The inner loop of `raiseLevel` was 65 bytes long, since the compiler loads a constant anew for each cell.

CPU time of the bare model, over that of its C reference. The range is over 24 threads: the low end is with a busy sibling, and the high end with
an idle one.

| the model | as the baseline and `8c64e92` were laid out | as `c551e04` was |
| --- | --- | --- |
| unchanged | 0.98 to 1.12 | 0.99 to 1.21 |
| **one constant in a register** (293c72e) | 0.92 to 1.09 | 0.96 to 1.09 |
| all three in registers | 0.87 to 0.98 | 0.89 to 0.99 |

(The first row's left cell is for a layout that differs from those commits' in one function, `Step`, which is worth about 1.5%.) So on a quiet host,
up to 1.21 of the night's 1.23 to 1.26 was the model and not its verification, and 7% of that came and went with unrelated commits.

| other ways | why not |
| --- | --- |
| the linker's `-funcalign=64` | it fixes the layout at a bad one (1.21), and a plain `go build` does not pass it |
| a profile-guided build, which aligns hot loops | not tried: every build, tests included, would compile all dependencies again |

**The choice.** The smallest change that ends the lottery. All three constants would give a better ratio, by making the model up to 13% faster than the
reference that it is divided by. That would flatter every figure and verify nothing faster, so it was not committed. Even the one constant makes the model
up to 5% faster than at the baseline. **That much of any ratio since is no gain of ours.**

## The coordinators' CPU: waking up

That figure was close to its limit all along, and a fast host, which shrinks the ideal, pushed it over. Go's own profiler missed a third of the time.
The kernel's showed 150 context switches a job. A fifth of all time went to the runtime's monitor thread, which polls every 20 µs after
each wake-up. Three nodes with no work at all took 0.12 of a core, against 0.42 in the night. So the thing to count is wake-ups.

Variants ran four at a time on one machine, each with 32 workers and runs a quarter as long, so that all met the same noise. Each row adds to those above it.
Single tries of 20 s, good to about 5%:

| change | CPU a job, against the row above | commit |
| --- | --- | --- |
| regular checks fall on shared beats, and wake a node once | -5% | 2f05108 |
| acknowledgements on those beats too | -3%; dropped for the last row, which does better | |
| 200 ms between commits and between relays in mid-batch, not 100 | -5 to -10% | be4a94e |
| a report is one packet: Connect writes its length and its bytes apart | 0 to -12% | 5ff6bb1 |
| 48 MB of ballast: a heap of 5 MB was collected every 1.5 s, on 32 threads | -8% (tried as `GOGC=400`) | 695ef95 |
| in mid-batch, acknowledge at once, and not from a timer 40 ms later | -10% | be4a94e |

Holding the acknowledgement until the commit saved as much as the last row, but would have slowed a worker's recovery from a lost message. Having workers
hold their news for a second was not built: every forecast of the dispatcher would have had to allow for it.

All together, on the real night's runs and timed alternately: **6.9 and 7.3 ms a job, against 10.1 and 10.7**.

**What it costs.** A longer gap was turned down before, because a small batch had no time to spare. So the waits that it would have doubled were removed.
A person's write now commits at once, and so does a group that is waiting when the tempo quickens. A node used to propose straight after a commit, so most
news waited out two gaps. It now learns the gap from the leader, and proposes just before the next commit.

(The dispatcher's [rule on taking turns](taking-turns.md) was changing at the same time.)

| | before | after |
| --- | --- | --- |
| a small batch behind the night, five tries on 24 cores | 1.75 to 2.15 s | 1.54 to 1.76 s |
| 3,000 workers on 24 cores, jobs/s | 8,589 and 8,513 | 9,022 and 8,941 |
| the leader's memory in that drill | 564 and 550 MB | 659 and 717 MB |

## What a hostile review found in that

No wrong answer, but three faults. Each now has a test that fails without its fix.

- **Brief runs starved.** A queue holds 64 runs, and refilling it takes two gaps. Two workers with runs of under a millisecond made 160 jobs/s,
  where the old gap had given 320. The log now stays brisk for runs of under 100 ms, and one try gave 1,330. That has a price: on the acceptance
  workloads with brief jobs, the coordinators took about a third more CPU than at `c551e04` (one run each). Only runs of under 10 ms or so needed it.
- **Proposing late backfired on a slow link.** If a commit takes over 50 ms, each proposal just missed its commit: in a model, news waited 450 ms
  where it had waited 300 with no rest at all. A node that misses now leaves twice as early, and that gave 198 to 297 ms.
- **A loop of cancels could have kept every disk syncing.** Urgent commits are now at least 10 ms apart.

The simulator has a fixed gap of 20 ms, so its seeds say nothing about any of this. In mid-batch an output takes a little longer to come than the
dispatcher thinks healthy, which lengthens its timeouts by up to 5 s. That errs on the lenient side, and was left.

## The full night again

At `790f358` the calm night took 848 s: **a ratio of 1.06, with 1.1% for the coordinators**. The ratio fell by much more than the time did (from 863
and 925 s), because the host was slower: a reference run took 0.32 s, where it had taken 0.28 and 0.29. A busy host is also where the Go model is at its best
beside the reference. So we expected up to 1.2 on a quiet one. The small nights, [timed alternately with the baseline](../docs/performance.md#against-the-baseline), gave 1.08 to 1.18, which
is no better than before. The gain in CPU shows there too: 1.2% in all three, from 1.4 to 1.6%.

The night with faults took 825 s (1.08), against 819 s (1.18) at `c551e04`: the same time, over a slower reference. Later the host fell quiet, and twelve workers had
1.18 to 1.20 on long runs. We concluded that the limit of 1.25 should now hold on either kind of host, and the goal of 1.10 only on a busy one.

## A second calm night missed

To test that conclusion we ran the calm night again while the host was quiet. It took 669 s, the fastest yet, and **its ratio was 1.28, over the limit**.
The coordinators took 1.2%. So the conclusion was too hopeful, at least for a host that changes speed during a night.

Its reference runs had taken 0.208 s. A minute after the night, the same program took 0.257 and 0.266 s on all 32 threads. Between those two timings a cluster
made 55.4 jobs/s, as the night had in its last tenth, which is a ratio of 1.10. Raced against the bare Go model on the same threads, the commitment cost 1.036.
That points at the host, but the reference was not sampled during the night, so it is no proof. The one remedy that we know of is a faster model, and that was turned down above.
