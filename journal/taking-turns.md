# Batches that take turns

**Replaced** with [the rule for stragglers](stragglers.md) that it refined. It did not solve its problem, as the last section says. [One deadline](deadlines.md) has no races at all.

## The problem

In [the third check](runs/independent-check.md#the-third-check-on-separate-machines), trusted replays settled a quarter of all jobs. We ran
its fleet and its mix of jobs on loopback, with one coordinator and 4,289 jobs in 60 batches, and printed every race. It was a quarter
there too, and 98% or more of the races were of an attempt that had not even started. They were of two kinds.

- **Three quarters or more were queued on a machine that was online.** [The rule for stragglers](stragglers.md) supposes that the fleet
  falls idle as a batch ends, so that whatever is due 0.4 s after the rest is late. But queues hold 2 s of work, and newer batches
  go to their front. On a shared fleet, every batch's last attempts are seconds away, on every machine.
- **The rest were the queues of machines that had been killed**, up to 128 attempts each. Those are really stuck. Only a replay or a
  timeout may get round them, since moving them would let colluders oust an honest worker. They are raced as before.

## The options

| option | |
| --- | --- |
| Never race a queued attempt on a machine that is online | Not built. A stalled machine's queue would wait for timeouts, at the end of a night too. |
| Count a run as late only after half of the fleet has run out of all work | Not built. A small batch behind the night would wait 2 s longer for a slow machine. |
| Leave out the wait behind other batches on that machine, if the attempt will start within 10 s (726e334) | It looked fine in one run (16% to 5%), but those two runs had different batches. With the same batches it gave 21% against 22%: an overloaded fleet takes longer than 10 s. |
| The same for a minute, and also when the other batch is behind it in the queue (85e7d58) | Better. But it still raced the long queue of a machine that had only one batch. |
| **Leave out that wait whenever several batches share the fleet** | Chosen. |

What is left out is only the wait for runs that have yet to start. The runs under way count, and so does the attempt's own, so a stuck
or slow machine is raced as before. One batch alone sees no change. Nor does a small one that is at the front of every queue.

## What it gave

Real processes, by turns, on a very busy machine. A cheat joins each of three cores every 5 s and is killed after 25 s.

| | jobs replayed | races of an honest machine's queue | races of a dead machine's attempts |
| --- | --- | --- | --- |
| before, three runs | 27, 24, 24% | 551, 462, 474 | 88, 229, 80 |
| 85e7d58, three runs | 14, 15, 17% | 242, 208, 301 | 157, 117, 226 |
| chosen, two runs (later, not by turns) | 13, 18% | 168, 170 | 304, 353 |

That cannot tell the last two apart by the total, and the batches' times varied too much to compare. So we also ran the real ledger and
dispatcher over modelled machines, with three seeds. In both tables, every figure after the change includes the fix below.

| | before | after |
| --- | --- | --- |
| 100 batches of 1 to 400 jobs on 8 machines: jobs replayed | 4.3, 3.6, 3.7% | 0.2, 0.8, 0.2% |
| the same, and a slower machine every 3 s that vanishes after 25 s | 8.1, 10.8, 7.9% | 3.3, 5.8, 2.6% |
| its median batch of 20 or 60 jobs | 1.7, 2.0, 1.3 s | 1.8, 2.0, 1.4 s |
| its last job | 102, 68, 101 s | 103, 69, 104 s |
| a night on 32 machines, of which one is slow, one vanishes and one stalls | 34.1, 32.6, 31.6 s | the same |
| the median batch of 50 behind that night | 1.54, 1.40, 1.46 s | the same |

**Replays are fewer, and under this workload still not rare.** About half of those that remain are for dead machines. Others are for
cheats that are slow or stalled, for small batches at the front of a queue, and for a job behind a run of seconds.

## A replay with no second

The same check saw one job hold its batch for 190 s, while leaders changed every 10 to 18 s. It blamed the timeouts, which start again
at each election. But a replay is meant to get round that, and in the one such story that it read, the replay had committed after 3 s.
A replay is one owner, and both runners were dead. Only an idle machine could supply the second, and that fleet was never idle. A
dispatcher test left a job in just that state for as long as the elections went on.

A busy machine now seconds a replay too, if the straggler is still 4 s from its end (1e6d910). The test also showed a job being seconded
again while its output was on the way, which no longer happens. A leader still has to last for
about three runs of the job before it takes a silent runner for a straggler.

## What the check then saw

[Far less than we had](runs/independent-check.md#the-final-check-on-separate-machines). On its ten VMs, replays settled 23% and 22% of the jobs, where
they had settled 26% and 23%. We had expected 15%. Its workers are killed, paused and cut off far more than ours were, which may be why. **So this is
not solved.** Batches that waited over 100 s for their last job fell from seven to one.
