# The interval between commits to the log

**The problem.** With the commitment cheap, the calm night met its ratio and missed its limit on coordinator CPU: 2.6% of
the ideal against 1.5%. A profile showed little work and much waking: system calls were 23%, the scheduler 19%, and the
referee 4%. Three outboxes and the dispatcher each proposed up to 50 times a second, and
[a round of the log costs the same whatever it carries](log-engine.md).

| option | commit | coordinator CPU a job, side by side on a loaded machine | of the ideal, small night, idle machine |
| --- | --- | --- | --- |
| each proposer waits 20 ms | 379d82e | 16.9 ms | 2.6, 2.7, 2.6% |
| a fixed gap of 100 ms | | not built: it adds 200 ms to every round of a dispute, and to the start and end of every batch | |
| **100 ms while every worker has work queued, else 10 ms** | 28c32d0 | 9.3 ms | 1.7% (one run, of which start-up is a large part) |

The dispatcher already knows whether anyone is waiting: it sees a grant go to an idle slot, a batch begin or end, or a
backlog of disputes. The leader's commit gap is the only knob, since every proposer has one proposal out at a time.

At full size a night with faults still took 0.47 of a core, and each node was waking 2,500 times a second. An attempt cost five
or six messages, two of them a grant and its receipt. A grant for the back of a long queue now rides with the next
acknowledgement (`8c64e92`). The calm night that followed took 0.38 of a core, 1.3% of the ideal. It has no loss and no disputes,
so that does not isolate the gain. The gap later became [200 ms](wake-ups.md#fewer-wake-ups).

## Many small batches

`accept small_batches` failed, with the coordinators at 3.4% against a limit of 3%. Some batch is always young there, so commits were always 10 ms apart. In a profile, the log, its calls between nodes
and the wake-ups that they cause were about half of the time. But a run of a quarter of a second gains little from commits 25 times as frequent.

So those who wait for the log now ask for a sixth of their run, between 10 and 50 ms (441640f). A job needs six commits in a row. The same commit keeps the job that a batch will start next,
because the idle workers of parties in doubt had it read from the store in every plan. That was 6% of the time with 120 batches open.

| the coordinators' processor time, on 8 cores of an EPYC | 16fb52f | after |
| --- | --- | --- |
| 120 batches on 32 workers that mostly sleep, one run after the other (the interval alone) | 80 s | 66 s |
| 80 batches of 6 jobs, both at once on one VM, of the ideal | 9.2% | 7.6% |
| 40 batches of up to 16 jobs, the same | 7.9% | 6.8% |

**The price.** In the simulator, 50 short jobs behind a large batch take 1.6 s where they took 1.5 (medians of 40 seeds). A staller holds up five of the 40 either way. In the last two rows the longest wait of any batch
was 57 s, against 45. Both VMs were overloaded, and the newer code had other changes too. With cores to spare we saw 11 s with both versions, so we put that down to chance, and did not prove it.
