# Play the large night at its full size

## The problem

The large night had only been simulated at a tenth of its size. A night is as long as its unluckiest job, so a tenth flatters it.
At full size, the simulator had not reached the end of the second hour after ten minutes of one core. We aimed at 35 minutes and 15 GB for the whole night, and for the runs in legs.
**We did not reach that.** The journal has no log of those attempts.
The changes are de3fdb63, bbadb899, d1645564, 35840d2f and bec5ddec. This entry was later checked against them, but its figures were not measured again.

## What each change is worth

The machine's load moved between 3 and 180 meanwhile, and the same work took from 86 to 150 s of processor time. So the table has shares of a profile before each change, and no gain was timed by itself.

| change | its share before | same results? |
| --- | --- | --- |
| A prefix is signed only when it is logged. Nothing reads the signature earlier. Nights of faults and scripted attackers still sign at once. | 19% of the lab's, 4% of the large | yes |
| The store keeps each kind of record apart. Each new machine had a scan for recalls walk every key. | 11 to 15% at full size, and growing | yes |
| A run's trace is made once, and not twice. Events allocate nothing. | 5% | yes |
| Nobody adds up a job's disk for a worker that has no limit. This is in the product. | 5% | yes |
| An owner is made interchangeable once, and not for each new machine. | 14% in the fourth hour | no: there are fewer entries |
| Sweeps may be 20 s apart, and not 5, if that is a 256th of the runs. A node that goes quiet brings one at once. This is in the product. | 27% at full size, and 11% afterwards | no |
| A wave of staging is counted only every 15 s while nobody waits. This is in the product. | 5 to 11% | not checked |
| The target nights ask for huge pages. | The profile is of cache misses. We could not see a gain through the load. | yes |

With the first four, a tenth of the lab's night on seed 11 ended at the same tenth of a second, with the same counts, and took 23 s in place of 40. The full one now takes six minutes, where it took 15.

What is left is flat. Each of 10,000 workers reports every 15 s, and each report reads its jobs from cold memory in the worker, the node and the leader. To skip those reports would
leave the real conversation out of the simulation, so we did not. The runs in legs spend two thirds of their time in sweeps and rankings, of which each leg has 256.

The new store also found a fault. A simulated node with no replica of its own looked for the accused root in an empty store. It now reads the ledger's, so the large nights differ from earlier ones on the same seeds.

## Tuning

These are of a twentieth of the large night, on seeds that the final figures do not use. One job decides each figure.

| | seed 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- |
| before | 1.633 | 1.381 | 1.335 | |
| A third of the shorter half of the jobs start early. Not kept, and never committed. | 1.356 | 1.397 | 1.424 | |
| **Six heirs while they sign anything, and a wide job's length counts twice in the order** | 1.551 | 1.407 | 1.406 | 1.414 |

**No row is better than another beyond the noise.** The last was kept for the stories of single jobs:

- The 1.633 was a job that lost three honest heirs before one had passed the first machine's prefix. It then needed a check, an opening, a finish and a second check. A hostile owner could already get more heirs by signing one more section each time.
- Wide jobs of about an hour were many of the last, since they wait for slots and may get too few. We have no figure that shows a gain from starting them sooner.

We guessed that short jobs early would give the lab's link work while it idles. But the downloads that were waiting at 9 h 55 rose from about 730 to 1,200. A batch's last jobs all start before
their checks, so two fifths of all jobs are still open an hour before the fleet is done, in either order.

In the lab's full night on seed 11, starting 0.6 last jobs for each slot before the checks, and not one, gave 1.080 in place of 1.073. It was not kept.

## Why the lab's miniature differs from the simulator

It took 1.51 on real processes, and 1.90 in the simulator. Its one trusted worker stands for 0.27 of a slot by sleeping in proportion to the time that it has just worked. Its last real replays took 2.6 times as long as
the fleet's runs, and not 3.7. The simulator is very sensitive to that speed (`measure/simulator.py lab_night --seed 1 --cores 32 --trusted-slots N`):

| trusted slots | a replay, in runs | median of 15 plays | range |
| --- | --- | --- | --- |
| 0.27 | 3.7 | 1.92 | 1.46 to 2.32 |
| 0.32 | 3.1 | 1.61 | 1.30 to 2.04 |
| 0.385 | 2.6 | 1.33 | 1.14 to 1.61 |
| 2 | 1 | 1.068 | 1.05 to 1.13 |

So a worker whose pace went from 3.7 to 2.6 explains the real figure, and the draws alone move it by 0.4 either way. One real run cannot be held to 0.05 of the median. We still have not tested that idle sibling threads are what speeds it up.

With two trusted slots the simulator shows no regression: 1.068, where it had 1.072. The real 1.147 was 0.996 before it was corrected for the host's speed, so the correction is twice the gap.
That neither shows a regression nor rules one out. Nothing was mended, and no real miniature was run again for this entry: that needs the whole machine.
