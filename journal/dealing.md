# A small batch's last checks are dealt

## The problem

36 jobs on 12 slots are six waves of runs, and took seven. A draw is held among half of the weight, so the last five find the five free parties about once in 40 batches.
No ranking can mend that, and hints cannot on machines with one slot.

## The options

| option | |
| --- | --- |
| Rotate the parties by one random offset. | Not built. A wave of lies would win together. |
| Keep each job's shortlist, and spread the random numbers evenly. | Not built. Each lie keeps its odds, but the counts are not exact, and two lies can win together twice as often. |
| Shuffle tickets, and mend a party's check of itself by a swap. | Not built. Some deals would be likelier than others, and the proof needs them equal. |
| Shuffle until there is no such clash, with no condition. | Not built. Of 20 jobs, B starts 18 and its accomplice two. B's one ticket then falls on one of those two for certain. |
| **The same, only if a condition on the tickets holds** (2448f13c) | Chosen. |

Party *p* has *q(p)* of the *n* tickets, and no party went first in more than *F* jobs. The ledger requires *q(p)* / (*n* - *q(a)* - *F*) to be at most *p*'s best chance in a draw, for every first *a*.
[The proof](../internal/protocol/draw/deal.go) counts swaps, and also holds given that any other lies have won. An independent check read it and found no flaw.
A test counts all outcomes of 150 small deals with random weights, for every set of colluders and every set of their jobs.

## What it gained

Mean ratios of 12 seeds in the simulator, with runs of 21 s and no cost for the jail.

| parties, and their slots | jobs | speeds differ by | drawn | dealt |
| --- | --- | --- | --- | --- |
| 12 of 1 | 12 | | 1.52 | 1.02 |
| 12 of 1 | 36 | | 1.17 | 1.01 |
| 12 of 1 | 36 | 5% | 1.16 | 1.05 |
| 12 of 1 | 36 | 30% | 1.14 | 1.11 |
| 12 of 1 | 36 | three times | 1.17 | 1.14 |
| 40 of 1 | 120 | 5% | 1.17 | 1.06 |
| 4 of 4 | 48 | | 1.16 | 1.01 |
| 12 of 1 to 4 | 90 | | 1.17 | 1.01 |
| 12 of 8 | 288 | | 1.17 | 1.01 |

With speeds that differ by 5%, two seeds in 12 still took a seventh wave.

`boinc_long` has not been timed on a quiet machine. One run, cut to 8 hosts and 24 jobs of 10 s, had a ratio of 1.28 (raw 1.17) on cores that other work shared. Its workers alone used 1.08 of the bare time, so 1.06 is out of reach there.

## What failed

The ledger's part worked at once, and the leader's took four tries. These figures are for the third row.

| the leader | ratio | |
| --- | --- | --- |
| deals whatever roots it has when a slot needs work | 1.16 | The last deal had a few roots, and so was never fair. |
| also waits up to a quarter of a run for roots that are about to come | 1.15 | Some jobs started only in the fifth wave. |
| also starts the last two waves of jobs before any check | 1.12 | It took a slot that was about to start a job for one that needed a check, and drew early. |
| keeps the roots while such slots can start jobs | 1.05 | |

## What it costs

No job ends while the last two waves of first runs go on. A batch of three jobs for each slot gives its first result after four waves, and not after two, and a liar is found that much later.
The shuffles grow exponentially with the clashes, so large deals are split. Fleets of over 256 slots are not dealt, and we have not measured what they would gain.
