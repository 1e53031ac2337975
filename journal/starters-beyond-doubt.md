# Keep the parties that are beyond doubt for first runs

## The problem

A job that a party in doubt starts is run a third time. So such parties start none, unless the others hold under 40% of the weight. Beyond that point all parties started jobs and were drawn alike.

We found this when a change of order failed the ten nights on bad hardware. Their mean slowdown and their cost for each flip were as before, 1.43 and 0.037, but the worst night had 1.90, against a limit of 1.797.
In it two thirds of the weight was in doubt for the last hour, and the fleet made 6,170 extra runs.

## The rule

Once over 60% of the weight is in doubt, the other parties rank two runs later in the draws, while the batch has jobs to start. The checks then go to those in doubt as long as they keep up, and the others start jobs.
Volunteers do not count toward that share. The bound on the colluders' odds holds for any ranking.

## What it gained

| | before | after |
| --- | --- | --- |
| 300 jobs with four parties of six in doubt, five seeds: third runs | 130 to 151 | 92 to 95 |
| their time | 32 minutes | 30 minutes |
| the two nights on bad hardware that get so far: extra runs | 6,170 and 5,196 | 4,951 and 4,942 |
| their flips | 15 and 22 | 14 and 18 |
| their slowdowns | 1.90 and 1.76 | 1.72 and 1.78 |

The other eight nights are unchanged. Those two had other flips after the change, so **the test's pass is partly chance.** Two of the three orders that we played failed its limit on the worst night.
Most of such a night's extra runs recall the results of large machines that were convicted, which no schedule can spare.
