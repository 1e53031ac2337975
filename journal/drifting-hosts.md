# Time a probe while the batch runs

**The problem.** On separate machines, the ideal came from bare runs that were made before the batch. Shared hosts change their speed by a third within minutes, and all of that went into the ratio.
One figure of 1.43 had bare runs that were 25% slower just afterwards.

| option | |
| --- | --- |
| Make the bare runs before and after. | It doubles their cost, and still misses a change in between. |
| Make whole bare runs beside the batch, on cores of their own. | Those cores have other neighbours, and a one-core machine has none to spare. |
| **Time a short run of the model on each core in turn, with 1% of the time, through the bare runs and the batch** (1d26b01) | This is what `accept` does. Here the probe can be the model itself, so it sees the memory's speed too. |

`night.py` prints the raw ratio beside the corrected one, and the shares of the fleet's time that were idle or taken by the hosts. Those two stay in the ratio.

**A mistake.** The first version went by the probe's whole processor time. For the model with 100 MB it found the machines 1.83 times as fast during the batch, and made a ratio of 2.34 out of a raw 1.29.
The probe took 0.35 s beside the bare runs and 0.2 s beside the batch. Much of so short a run is the kernel finding it memory, which we take to be slow in a VM that has just started. Now only the time outside the kernel counts.

**A second error, in a rehearsal.** A worker with `--misbehave slow` sleeps every few milliseconds, and each sleep goes on for up to 1 ms too long since workers [have slack on their timers](wake-ups.md#later-slack-on-the-timers).
By arithmetic, `slow:factor=2` was then up to an eighth slower than it said, and `accept volunteers` counts on the factor. The next sleep is now shorter by as much. Whatever that gains is no gain of the scheduler's.
