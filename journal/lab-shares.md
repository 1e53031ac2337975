# Labs share the fleet by fair queueing

## The problem

Batches took turns, and a new one went first. So a lab with one batch got 10% of the fleet beside a lab with eight. Any lab could also take all of it with `--priority`, or keep the others from being staged with 64 batches.

## What is made equal

| option | |
| --- | --- |
| The slots that each lab holds now, as in YARN | Not built. It needs no memory, and so survives an election. But with fewer slots than labs, one run of an hour would take turns with one of a second. |
| Usage that decays over days, as in Slurm | Not built. It has to be logged, and a lab that had used an idle fleet would then get nothing all night. |
| **Slot time of first runs, on a virtual clock** | Batches were already ordered like that, so it is one more level. A lab that comes with jobs starts level with the least served one. |

Only first runs are charged and wait. Checks follow in proportion, and a lab's disputes and recalls are not its fault. A check of any lab goes before another lab's first run, or a lab of low weight would have its draws lapse.

A priority has two parts. The whole of it orders a lab's own batches, and its *rank*, which is that cut down to what the operator allows, orders all. A batch of no lab has its priority as its rank, so a cluster without labs is served exactly as before.

With thousands of batches, [the front](many-batches.md) takes each lab's first batch, then each lab's second, and so on. Staging does the same. That costs one more sort at each line-up, and nothing that grows with the batches in a plan.

`BenchmarkScheduler` has 10,000 batches of six runs of 0.3 s on 1,000 machines. In two runs by turns the scheduler took 0.40 and 0.41 of a core before this and [overtaking](overtaking.md), and 0.41 and 0.43 after.
With the batches in 50 labs it took 0.43 and 0.47. The fleet made 3,074 runs a second in all of them.

## What went wrong

`TestLabsShareTheFleetByTheirWeightsAlone` has eight slots for two minutes. Each row is the first lab's share, with the mends before it.

| case | wanted | was | the cause, and the mend |
| --- | --- | --- | --- |
| weights of 3 and 1 | 0.75 | 0.63 | A new batch gets places at the front of full queues, which no other can have. A lab that is ahead loses those. But a lab could fall behind only as far as that threshold, so none was ever ahead. It may now fall behind by two waves. |
| weights of 20 and 1 | 0.95 | 0.82 | Who is ahead was worked out once in a plan, and one plan fills every slot. |
| runs of 0.5 s beside runs of 2 s | 0.5 | 0.42 | The charge at a run's end used the leader's own clock, which includes the wait in a queue. It now takes the worker's figure, up to that. |
| 30 batches that declare a twelfth of their length | 0.5 | 0.81 | They looked small, and [overtook](overtaking.md) their own lab's runs, so no slot came free. A lab may now borrow only three waves in that way. |

All are now within 0.08. For the last we first blamed the rule that lets any worker start a batch which has stood still. A change to that changed nothing, and we took it out.

## What stands in the way

- A lab whose lengths are far too low is charged only as its runs end, so it can take one whole wave before it pays.
- A lab whose jobs fit no worker is always behind. The others' new batches then pass no queues, which costs them up to 2 s a run.
- Trusted slots go to whichever job waits, and not by shares.

## Lengths that are far too high

A lab that came later started level with another's charges, which were the declared lengths, and then [paid for the refund](bugs/b4-second-2-a-refund-took-another-labs-share.md).
A floor under the refund (f7a087df) cost the first lab up to half of its own share. So a lab now has two figures. Its turns go by estimates, as before. Others are put level only with the time that it has *used*: its ended runs, and the elapsed part of those under way.
An estimate is also scaled by what the batch's ended runs took, since the typical pace never falls below a quarter of a declared length.

| declared, over true | it came first: before | the floor | **now** | it came second: before | the floor | **now** |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.50 | 0.50 | 0.49 | 0.51 | 0.51 | 0.50 |
| 4 | 0.58 | 0.55 | 0.48 | 0.50 | 0.50 | 0.51 |
| 10 | 0.69 | 0.53 | 0.48 | 0.49 | 0.49 | 0.50 |
| 100 | 0.96 | 0.41 | 0.50 | 0.36 | 0.20 | 0.51 |

Seeds 2 to 4 are within 0.02 of those. We also tried to count a run that is past its estimate by its elapsed time. That includes the wait in a queue, and a lab with runs of 0.5 s fell to 0.38.

The test with longer runs then had too many of the other lab's jobs open. That had been so for 14 of 960 simulated seconds before, and was for 39 now. The cause was older: a batch is young for its first 64 jobs, and those passed other labs' checks in full queues.
Now only its first wave does, and the count is 0. Beside 30 batches whose lengths are far too low it is still about a quarter of the time, against 15% on a0b6ae58.
