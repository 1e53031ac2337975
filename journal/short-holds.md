# Long work gives up the ledger's lock as it goes

## The problem

With 30,000 workers, one plan held the ledger's lock for 2.8 s. An entry waits for every reader that has begun, and every new reader waits for that entry.
So the node answered no worker, and 14,000 of them left.

The times here are of single runs, on eight cores of a machine whose load was 50 to 100. They are good to about a fifth, and the longest holds include waits for a core.

## Getting the plan off the lock

| option | |
| --- | --- |
| The scheduler has a copy of the ledger, and is sent each changed record | Not built. A job changes about seven times, and each copy would cost about what saving it does: a tenth of the leader's time. The open jobs would also be in memory twice. |
| Records that never change, with a new one for each change | Not built. Every rule in the ledger changes its records in place. |
| A limit on the work of one plan | We had that already, and a sweep cannot stop half-way. |
| **The scheduler pauses between one worker or job and the next, and gives up the lock every 2 ms** (0f87228e) | Chosen. |

So a plan still reads under the lock, and may see several states of the ledger. That is no new danger: a plan was always stale by the time that it was applied.
`pause_test.go` logs all that workers, labs and the operator do inside the pauses. It passed with 600 seeds.

The same commit shortened the other holds that we could find. Heartbeats go into an inbox, and do not wait for a plan. Plans and news are logged in entries of 256 jobs, which travel and are synced together.
They are applied a few at a time. The workers' shared view, the metrics and the lists of owners pause as the scheduler does. Later, a batch was staged in entries of 2,048 jobs (9fd3c674),
and a conviction stopped reading every open job (8c3f332c).

`twinstep_ledger_lock_longest_seconds` has the result for each kind of holder. A reader holds the lock from when it is let in, even if it then waits for a core. So `all-readers` is how long an entry has waited.

## Planning from what has changed

We had guessed that the sweep was the cost. In a profile of the simulator it was the offers: every plan offered work to every idle worker, twice. Three changes followed (57f455a2).
A worker that finds nothing dozes until its party has news. A large fleet's ranking works out only the parties that have changed. And sweeps are four times as far apart, once a leader and its batches have settled.

`BenchmarkPlanningForManyBatches` has 30,000 workers of 1,000 owners, and runs of 10 s. With no pauses, the longest hold is the longest plan.

| batches | mean plan, before and after | longest plan | longest hold |
| --- | --- | --- | --- |
| one of 60,000 jobs | 60 ms, 34 ms | 386 ms, 305 ms | 16 ms, 16 ms |
| 100 of 600 | 130 ms, 111 ms | 1,144 ms, 1,365 ms | 44 ms, 64 ms |
| one of 3,000, so most workers are idle | 35 ms, 7 ms | 321 ms, 97 ms | 19 ms, 7 ms |

We did not time the three apart. Rankings are over half of what is left, since with 3,000 runs a second nearly every party has changed between two of them.
The sweep still visits every worker. It is what bounds the cost of a wake-up that was missed, to five seconds at most.

We also expected this to make the simulator's large night affordable. But the scheduler was only 28% of a fortieth of that night, and the workers' reports were 65%.

## Two faults that a new order of chance showed

Dozing changed the order of the random numbers, and two tests failed that had passed by luck.

| fault | before | tried | after |
| --- | --- | --- | --- |
| Places that were kept for first checks could leave a batch's last job to add a whole run. | 2 of 8 seeds, and 4 of 8 with dozing | The last jobs do not give way (ecb10756). | 0 of 8 |
| Small hostile volunteers took the runs of large honest ones. | The worst got 44% of what it could run, in six seeds. | Make those who have had their share wait, for up to a quarter of a run. | 44%: the hostile ones were under their share. |
| | | Serve last those with the most runs for each slot of their budget. | 39% |
| | | The same, for each slot that they offer. | 52%, but fresh names then crowded them out. |
| | | Serve those after the others, but before fresh names (dbdc11fa). | The tests pass. They ask for 50%, so there is little slack. |

## On real nodes, the target of 50 ms is missed

`drill herd` ran 30,000 workers three times on an idle machine, with two cores a node (cf49b246). These are the leader's longest holds, by the wall clock.

| holder | ms |
| --- | --- |
| `apply` | 302, 104, 225 |
| `read-in-parts`, which has the plans | 58, 54, 81 |
| `read` | 28, 86, 25 |
| `all-readers` | 38, 202, 58 |

With the leader killed, the longest was 683 ms. Both cores are saturated then, so we think that most of such a hold is a wait for a core. We have not shown that. Smaller entries are the next thing to try.

## 60,000 disputes

`drill disputes --jobs 60000` did not get as far as its crash on our share of a busy machine. Its 6,000 workers are in one process, and were starved. Their runs timed out, so some jobs had no single dispute to hold.
With `--steps 1000` in place of 20,000, it ran once to its end, and every promise held: 120,002 outputs and 120,000 verdicts. A second such run was starved in the same way, and we stopped it.

The run that ended showed holds of up to 700 ms while the disputes drained. After every node was killed, one led again in 2 s, but the drill learnt of that only after 50 s.
A profile of 30,000 disputes had 40% of `Apply` in the search for a liar's other names, which read the whole fleet twice for each verdict. That now uses an index.
A reader that has waited behind slow entries also gets up to 16 ms at a time (b6581c35). We have not measured the drain since.

## What still holds the lock for long

These are one entry each, and visit every open job or worker. The times are processor times with 30,000 open jobs, and a store in memory.

| | |
| --- | --- |
| Cancelling a batch, or its deadline | **228 ms.** Its jobs get their outcomes at once, and a receipt rests on that one moment. |
| Pausing a batch; a batch's time left | 7 ms each |
| Fading the suspicion of a whole fleet; convicting a party's last machine; reviewing thousands of pending recalls | not measured |
