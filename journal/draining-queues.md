# The last short jobs start first, and the queues drain

## The problem

On 1,000 workers, 40,000 jobs of 0.3 s ended 1.8 s after nine machines in ten had nothing left to do. Each slot keeps two seconds of work queued. So the last job waited that long for its first run, and its check could only then be drawn.

## Options

`TestABatchOfShortRunsEndsSoonAfterItsIdealTime` simulates 1,500 such jobs on 100 machines whose speeds differ up to 2.4 times. These are the seconds over the ideal, as the mean of three seeds. About 0.2 s of each is the start.

| | five owners, calm | 55 owners, 50 ms away, 5% of messages lost |
| --- | --- | --- |
| before | 1.36 | 1.59 |
| only shorter queues: half of the work that is left, and at least 0.3 s | 0.91 | 1.25 |
| the same with a quarter | 0.92 | 1.44 |
| the same with at least 0.2 s | 0.87 | 1.08 |
| only the last two seconds of jobs start before any more checks | 0.64 | 1.12 |
| **both: queues of at least 0.5 s, and the last second of jobs first** | **0.59** | **1.15** |

We had guessed that the depth of the queues was the whole cause. The order matters more: a deep queue of checks ends evenly, and a first run at the back of one does not.
We kept the shorter queues too, because real runs have costs that the estimates lack, and sat in queues for 3 s where the simulator's sit for 2. The simulator does not show that gain.

A queue never shrinks below one run, so nothing changes for runs of two seconds or more.

## The first wave

In the same nights nine machines in ten have a job 0.15 to 0.25 s after the batch is logged, before and after. The test holds that to 0.4 s.
