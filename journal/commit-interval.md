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
