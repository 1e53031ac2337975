# Pausing a batch

This replaces the rule that stopped a batch once its first jobs had all failed.

## The problem

That rule saved the trusted side from replaying every job of a broken program. But jobs start in the order of their file, and a sweep is sorted by its parameters. With one unstable
value of 20 at the start, the first jobs all failed, and all 40,000 ended as unresolved in 0.7 s. `retry` kept the order, and did the same.

There were two mistakes. The first jobs are not a sample, and an outcome cannot be taken back.

## The decision

A batch of 100 jobs or more begins with 20 of its jobs, drawn at random. If all 20 fail, the batch is paused: it starts no more jobs, and says why (31fa8bb†). The lab resumes or cancels it.

| share of the jobs that fail | chance of a pause |
| --- | --- |
| 5% | 1 in 10^26 |
| 50% | 1 in a million |
| 90% | 12% |
| 99% | 82% |

A false pause costs time and nothing else. A missed pause costs the fleet's time, and no longer the trusted side's, since [a failure is a result](failures.md).

| how to get a sample | why not, or why |
| --- | --- |
| Shuffle the whole batch. | The night should end on its shortest jobs, and results would be listed in no useful order. |
| Keep the order in the ledger, and start jobs by a permutation. | "The jobs that have not started" is one range of positions in the scheduler, in the listings and in the receipt log. All three would have to change. |
| **Move 20 jobs to the front when the batch is submitted.** | Nothing else changes. Those 20 are listed first in the results. |

The batch's digest seeds the draw, so a second node can complete a submission that the first began.

The rule waits for the whole sample, and does not count failures as they come. A job that fails ends long before one that succeeds, so the first outcomes are no sample either.

## Two things that we changed on trying it

- **A retry is never paused.** At first it was judged like any batch. But a retry of 2,000 failed jobs and 10 that timed out would be paused nine times in ten, before the 10 had run.
- **`wait` exits 3 on a paused batch**, with the reason and the two commands. A script that waited for a person to resume the batch would hang all night.

## A race with the sample

On a loaded machine, a test once saw all 300 jobs of a hopeless batch start before the last of its sample had been checked, so the batch was never paused.
An independent check saw 39 of 110 start. A job that fails at once frees its slot at once, and one slow check is enough for the rest to go by.

| option | why, or why not |
| --- | --- |
| Start nothing else until a job of the sample has succeeded. | Every sound night would run on 20 slots for the length of one run. Not built. |
| Wait while several of the sample are said to have failed, and none has succeeded. | A night with a few quick failures would idle for a whole long run, and so would one in which a hostile party claims failures. |
| Count only the failures that two parties report. | One slow party would leave the race as it was, and true quick failures would still idle a night. Not built. |
| **Wait as in the second, from 3 failures, but only once and for at most 30 s.** | A batch with no failures never waits. A liar gains 30 s of a batch, and again only under a new leader. |

In the simulator, 300 jobs fail in 10 ms each, but for one of the sample that takes 5 s. Before, all 300 started and the batch was not paused. Now it is paused with at most 40 started.
The wait is the scheduler's, and the ledger's rule for a pause is as it was. If the sample takes more than 30 s longer to be decided, jobs start again meanwhile.
