# The night on 1,000 workers, with offers

**The question.** [On 8314a964](the-night-with-both-ends-overlapped.md) the night with faults took 1.31 times its limit. Since then nodes make offers, the scheduler learns the lengths of runs, and workers send outputs from their traces.
On fb793558, what do `calm` (the target is 1.20) and `brief` (1.25) take on 1,000 workers, and where does the time go? And do the nodes end 3,700 tiny jobs a second, as on 810e1c4c, or 2,100, as on 8314a964?
32 cores cannot say: they play the night at a thirtieth of its rate, where neither end shows.
