# Many batches stand in line, and share their rankings

## The problem

An earlier study submitted 5,069 small batches to 1,000 workers, and then asked for `status`. It had no answer in a minute, and about 60 jobs ended in three minutes.
`Scheduler.Waits` visited the whole fleet for each batch, under the scheduler's mutex. Its caller gave up after 3 s and asked again, and the work went on.

That was only the largest of six products. Even with nobody asking, the rate had halved.

| work | grew with | now |
| --- | --- | --- |
| why each batch waits, and its time left | batches x workers | Eight batches for each question. The answer is kept for 30 times its cost, and a caller that has given up starts nothing. |
| each plan sorted and aged every batch | batches x plans | A plan looks at a front of 32. The line behind it is put in order every 20 µs for each batch. |
| each grant looked for a debt in every batch | batches x grants | A party lists the batches that it owes. |
| each batch had its own ranking, and so waited 4 µs x workers x batches between draws: 40 s | batches x workers | Batches that are alike share one, and their draws share a command. |
| each sweep looked for every party in every batch | batches x owners | It visits the debts. |
| the referee timed three jobs of every batch | | A small batch takes the pace of its lab's last batch of that program as a guess. It is timed only if a run passes its deadline, or a worker has a time limit. |

With up to 32 batches, all are in the front and none shares anything, so they are served as before.

## The result

`BenchmarkScheduler` has the real ledger and scheduler, 1,000 machines and no network. Each figure is one run on a busy machine, of this change by itself.

| | runs a second | the scheduler's share of a core | `status` |
| --- | --- | --- | --- |
| one batch, runs of 5 s | 199.5 | 0.06 | 3 ms |
| 10,000 batches of 6 | 199.6 | 0.13 | 21 ms |
| one batch, runs of 0.3 s | 3,075 | 0.24 | 6 ms |
| 10,000 batches of 6 | 3,074 | 0.41 | 19 ms |

`drill batches` then ran once on real processes, with 1,000 workers and three nodes on three cores in all, and with the later changes to the scheduler and to admission tests. 10,000 batches took 179 s to submit.
With about 8,000 still live and 20 callers waiting, the fleet made 187.6 runs a second, against 200.0 for one batch. `status` took 0.65 s, and at most 1.4, against 0.14 and 0.35. We stopped it before the last batch had ended.
An earlier try never finished submitting, because every node read jobs of every batch to set its admission tests. The benchmark has no such part, and had hidden that.

## Options, and wrong guesses

- **Only a cache for `status`.** One answer would still stop all plans for 10,000 visits to the fleet.
- **A front of the 32 best batches.** Then 32 batches that fit no worker stop the cluster. **Sending a batch that an idle worker has refused to the back** lets one small machine undo all priorities.
  So half of the front goes by order alone, and half to those that were passed over longest ago, or never.
- **Every small batch is young,** and so urgent. With thousands of them that means nothing, and it limits each queue to two runs. Youth now counts only while the young are few.
- We first logged no deadline for a run whose length was guessed. A stream of 120 batches then had 90 late runs, because the deadline that is worked out later is not relaxed for the backlog.
  Such a run now has the usual deadline, which counts once the referee has timed its batch.

## What is left

Batches with different programs or shared inputs have different rankings, as they have different admission tests and staging. A lab's small batches of one priority start in the order submitted. [Labs take turns](lab-shares.md).
