# The night on 1,000 workers, with both ends overlapped

**The question.** [On 810e1c4c](the-night-on-1000-workers.md) the calm night took 1.59 times its limit, and the one with faults 1.53. Since then the download, the submission, the last queues and
the scheduler have changed. Do the nights now take 1.20 and 1.25, is the rate for tiny runs no lower, and do the shares of `timeline` agree with those of `/proc`?
32 cores cannot say: they play the night at a thirtieth of its rate, where neither end shows.
