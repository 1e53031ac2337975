# The leader's time for a job was not halved

The target was half of what 7d183a9 spends on a job of `drill load`. **We missed it: the leader spends 3% to 20% more than that.**

These are three pairs of runs with 1,000 workers and 30,000 jobs. The two of a pair ran at the same time, on the same eight cores of a busy machine, with their files in memory.

| µs a job | the leader | the followers |
| --- | --- | --- |
| 7d183a9 | 329, 480, 382 | 285 to 437 |
| b6581c35 | 394, 507, 392 | 309 to 450 |

## Where it goes

The shares are from one profile each, of 15 s. The leader's share of the workers differs from run to run, and with it that of the signatures.

| | 4f5eb723 | 2586e28a | what changed |
| --- | --- | --- | --- |
| applying the log | 25% | 23% | |
| of which, encoding and setting records | 10% | 7% | They are encoded into a buffer that is used again (2586e28a). |
| planning | 16% | 9% | [It looks at what has changed](short-holds.md) (57f455a2). |
| marking for the garbage collector | 11% | 8% | The log keeps its latest entries in memory (2586e28a). Copies of them were a seventh of all that was allocated. |
| Pebble's flushes and compactions | 9% | 8% | |
| signatures | 5% | 13% | nothing |

## The roofline

A job has three signatures of about 45 µs, and a node checks a third of them. With its third of the referee's steps, that is 60 µs. We put its messages at 40 µs, the log at 10, and seven changes of a record in memory at 20.
So about 130 µs is the limit, and the target of about 200 is not impossible. But no one cost is large.

| option | |
| --- | --- |
| A heap that is 208 MB larger; memtables of 64 MB; no compression in the first level | Tried with switches in 0039df19, one run each on an idle machine. The three nodes together took 3%, 7% and 3% less, and 2% with all three, so that is noise. The first two cost 230 and 430 MB. Not kept. |
| Save an open job only now and then, since the log has its changes | Not built. It would gain about 15%. Every reader of the store, and every snapshot, relies on its being current. |
| Generated encoders for the records | Not built. About 5%. |
| Give the leader no workers | Not built. It would take a third off this figure, only by moving that work to the followers, which are nearly as busy. |

We stopped, because the largest night needs under 60 jobs a second.

## A slow disk matters far more

On the idle machine we ran four such drills at once, on one disk. 7d183a9 made 1,850 to 3,500 jobs a second in each. The throwaway build made 690 in its best round, at 820 to 890 µs a job, and did not end within 100 s in the other two.
With their files in memory the two have about the same rate. We suspect the workers' syncs of their traces, which 7d183a9 did not make, but have not shown it.
