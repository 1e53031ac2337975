# Find stalls by counting statements at two sizes

**The problem.** Three ordinary loads stopped a cluster on 810e1c4c: idle machines that fit no job, `status` with thousands of batches, and a storm of recalls.
Each was work under a lock that grew with two of workers, owners, batches, open jobs and recalls. No test showed them, since each needs thousands of both before a clock can tell.
We wanted a test that finds the whole kind at a small size, does not depend on the machine's speed, and outlives a rewrite of the ledger and the scheduler.

## The decision

`internal/testbed/growth` plays eight scenes in the simulator, once with 20 of everything and once with 200. It builds them with Go's coverage counters, and adds up the statements that the protocol and the API have run in each of 36 parts.
A part fails if that grows more than 20 times. Everything grows at once, so one pair of runs covers every product of two.

- The product has no code for this. The test names no function, so a rewrite needs no change to it.
- Each command is an entry of its own. With the simulator's usual batching, ten times the convictions come in as many entries, and work that is done once for each entry would look linear.
- Queries are found by reflection: every method of the scheduler, and every `List`, `Find` and `Get` of the API.
- A scene stops if it has not reached its load, so it cannot pass by doing nothing.
- With `-v` it names each function in which a product arises, even one that is too small to fail the part.

| part | on 810e1c4c | it names | after the fixes |
| --- | --- | --- | --- |
| misfits join | 32 times | `MayYetNeed` | 9.7 |
| queries, with batches that nobody can run | 73 | `ableParties`, under `Waits` | 3.8 |
| the operator quarantines, suspends or removes many, during audits | 88 to 98 | `reviewRecalls` | 9.4 to 10.0 |
| misfits join, with batches that nobody can run | 56 | `serve`, `Batches`, `MayYetNeed` | 10.1 |
| machines enrol during audits | 67 | `Batches`, `MayYetNeed`, `reviewRecalls` | 12.3 |
| one batch on a large fleet | 7 to 10 | nothing | 7 to 10 |

It takes about three minutes of processor time, and is marked as long.

## What else it found on 810e1c4c

These are counts of the innermost loop with 40 and with 400 of everything, in about a simulated minute. Nobody had listed them.

| where | product | 40 | 400 |
| --- | --- | --- | --- |
| `schedule.lookOut` | batches x runs | 575,000 | 59 million |
| `schedule.checkDraws` | batches x parties | 387,000 | 40 million |
| `schedule.rank`, when half the fleet has vanished | batches x workers, in every plan | 608,000 | 177 million |
| `schedule.serve`, when no batch fits | idle workers x batches | 656,000 | 38 million |
| `ledger.stop`, `ledger.pause` | commands x open jobs | 8,800 | 921,000 |
| `ledger.excuse` | convictions x open jobs | 4,000 | 400,000 |

All of those have gone with the fixes to the three stalls. A profile had also shown `verifier.SetTests`, which no scene reaches. It read two jobs of every live batch under the lock, each second and whenever a batch came.
It now reads eight batches of each program, and those with the smallest jobs. Its own test counts the reads: 1,000 for 500 batches before, and at most 100 now.

## What was tried, or weighed

| option | why not |
| --- | --- |
| Counters in the product, or a store that counts its reads. | A loop that nobody thought of has no counter, and two of the three stalls read only memory. |
| Processor time or instructions. | Time varies with the neighbours, and a virtual machine may have no counter of instructions. Neither names the loop. |
| Fail on any statement that grows 40 times. It was the first form. | It is far more sensitive, but wrong about limits. Once the scheduler served only a front of the batches, the code for that ran never at the small size and 250,000 times at the large. Four scenes failed with nothing wrong. Exceptions would have had to name functions. |
| Name every function that grows 40 times. | One stall listed 35, nearly all of them innocent callees. It now names those whose each call has grown. |
| 40 and 400. | The old code took 13 minutes of processor time. 20 and 200 still shows all three. |

**A wrong guess.** We expected the storm of recalls to show `reviewRecalls` best. That part grew only 13 times, since disputes do so much linear work beside it, though the function was named. It is the operator's commands that make it fail.
So a new scene should do one thing, with little else going on.

## What it does not see

- Loops inside the standard library, such as `slices.Contains`, have no counters. A callback has.
- The simulator has no blobs, no verifier and no dashboard, and its own copy of the leader's loop. A drill found [a product there](runs/drills-of-the-stalls.md).
- A product that is still under half of its part's work at 200 is only named. One was that each draw for a recall visited every party, which has since been fixed.
  Some are left: a worker that waits for its turn to stage searches up to 256 open jobs, an idle one may look at every batch, and a reinstatement visits every worker.
