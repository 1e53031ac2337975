# Workers stage before they are given jobs, and moving bytes stop the clock

## The problem

A worker fetched a job's inputs after its grant, against that grant's deadline, and threw a partial file away when the run was taken back.
At 37 kB/s a worker, all of 100 workers were suspected, 2 had the input when all should have, and every job that ended had a trusted replay.
A shared input also counted against the disk once for each attempt: with 500 MB and `--disk 4GB`, 6 of 32 slots worked.

## The design

[docs/internals/staging.md](../docs/internals/staging.md) has the rules. The ledger records what a batch's jobs share, and when its first job started. All else is soft state:
each node gives turns to its own workers, and a worker's reports say what it has staged and how many bytes it has moved.
With a cache or a bucket no node sees those bytes, so all of that is a claim. A claim reaches the draw only through the ranking, which the colluders are assumed to write anyway.

In the simulator, colluders with a tenth of the weight had the input at once, and all others needed ten run times. The colluders checked 75 of their 480 early roots,
and 96 of 572 in the other case of the test. Their bound is 20%, and ranking first gives them 16%.

## Waves

Simulated: 120 workers, an input of 40 MB, and 300 jobs of ten minutes. The times are shares of the 1,000 s that the links need.

| three sites with no cache | the first worker | half of them | the last | the batch's ratio |
| --- | --- | --- | --- | --- |
| all at once | 1.00 | 1.00 | 1.00 | 1.54 |
| waves that also double after a minute in which nobody finishes | 0.73 | 0.95 | 1.00 | 1.46 |
| **waves, with that timer at 128 KiB/s** | 0.24 | 0.61 | 1.00 | 1.31 |

Where waves can gain nothing, they cost little: with a link for each worker the last took 1.01, and with three caches 1.00.
We did not build a wave of a fixed size. With a link for each worker, one of 16 would take 7.5 times too long.
A wave also grows when the rate falls. Otherwise slow workers would collect in it, and one false claim of a high rate would keep it small for good.

Each node has its own wave, and that always doubles once. So three real nodes let 96 of 120 workers fetch at once, and the first needed 0.62 to 0.70 of the time.

## What was wrong at first

| the first rule | what happened | the rule now |
| --- | --- | --- |
| Only the clocks of attempts stand still. | A slow party could hold two runs a slot, so its other draws lapsed. 10 of 12 simulated jobs were replayed. | Its draws wait too, and it holds only one run until it has staged. |
| Each wait is bounded from its own grant. | A worker that claimed one byte a report got a new bound with each grant. A batch with a bound of 51 minutes took 218. | One bound for the batch, from a logged time. It took 55. |
| Whoever has staged may start jobs. | An independent attack on paper: colluders would have the first run of every job, and so of any chosen one. | Twice their share, until the draws can do without those who still stage. |
| Only a worker that is fetching needs more time. | On real links, workers that had staged were silent for over 20 s while their neighbours filled the link. Four runs had 4, 0, 3 and 132 replays. | A party's workers get up to 75 s more while one of them stages. |

We first took the last of these for stalled downloads, and lengthened the lull that is allowed from 30 s to 75. That did not end the replays.
With the present rule, three runs had 0, 0 and 6. They ran at once on 7 cores, with a load of over 400, and the late runs had taken over a minute. That has not been repeated on a quiet machine.
The simulator had not shown it, since its messages do not queue behind bytes.

## Costs and limits

- A worker that only claims progress can hold up the end of a batch for 15 minutes. If the draws cannot do without its party, it can do so for a minute for each MB of input.
  Nothing tells it from an honest worker on a link of 16 KiB/s.
- A worker may stage a batch and never get one of its jobs.
- An input that only some jobs have is not staged. It is fetched after the grant, with no waves.

## The figures

[docs/performance.md](../docs/performance.md#moving-data) has those of `measure/transfers`. The share of the bytes that cross the nodes depends on the batch,
since each node reads the input once for its admission tests. It was 3.2% with an input of 20 MB and 1 GB of output, and 1.1% with the command's 10 MB and 2 GB. The large night has 1 GB and 20 TB.
