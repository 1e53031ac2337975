# A node costs processor time mostly by waking up

At `c551e04` the coordinators took 1.8% of the ideal in a calm night, against a limit of 1.5%. At `8c64e92` they had taken 1.3% ([the runs](runs/first-full-nights.md#the-full-nights)).

## Fewer wake-ups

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

## Later: slack on the timers

A profile of nodes between messages showed 14% in Go's monitor thread, which polls every 20 µs whenever the process is awake, and thousands of context switches a second. The jail's child already had slack on its timers for that reason.
Now a node or a worker sets the slack and runs itself again, so that all its threads and children inherit it (128c913).

| timer slack | three nodes, in cores, while `status` is asked four times a second |
| --- | --- |
| Linux's 50 µs | 0.081, 0.093, 0.094 |
| 0.5 ms | 0.062 |
| **1 ms** | **0.053, 0.067** |
| 2 ms | 0.049 |

We took 1 ms because commits can be only 10 ms apart. Timed alternately on 32 cores, a 25th of the calm night had its coordinators at 1.3 to 1.4%, against 1.6 to 1.8% before. The ratios were 1.13 three times, against 1.13 to 1.15.
