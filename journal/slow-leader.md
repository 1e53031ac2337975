# A slow leader does more in each plan

**The problem.** In [a night on 1,000 workers](runs/the-night-with-offers.md), the leader's host stole half of its time, and it made one plan a second in place of nine. Each plan drew about 550 checks, where the fleet could run 1,100 a second.
14,000 jobs came to wait for a checker, and the night took 1.89 times its limit.

**The rule.** The scheduler notes by how much its plans have lately been over `MaxTick` apart. Four times that, up to the lead of 2 s, is its slack. A plan draws at least enough checks to fill each slot for that long.
The queues also stay that much deeper as the batch ends. A leader that keeps up has no slack, so its plans are the same as before.

The simulator's log took a random time, up to the figure shown, for each entry. These are means of three nights of 4,000 runs of 0.45 s on 100 machines, as time over the ideal.

| | 0.4 s | 1 s | 2 s |
| --- | --- | --- | --- |
| before | 1.12 | 1.48 | 2.73 |
| draws for the time since the last plan | 1.14 | 1.46 | 2.40 |
| the same, for four times as long | 1.12 | 1.44 | 2.44 |
| draws for the slack | 1.12 | 1.48 | 2.39 |
| deeper queues at the end | 1.10 | 1.43 | 2.70 |
| **both** | **1.11** | **1.36** | **2.07** |

With 5 ms and 100 ms, on 200 machines, the old code had 1.03 and 1.04. The differences under 0.03 are chance.

**A wrong guess.** We had taken the limit on draws for the whole cause. Alone it gains nothing until plans are about a second apart. A trace of the plans with 1 s showed the rest:
the start takes four trips through the log, and the queues shrank to half a second at the end, which was less than one trip.

**What stands in the way.** A slot has at most 2 s of work queued, and a root, a draw and a grant each take a trip through the log. Past about 0.7 s for a trip, the queues run dry in mid-batch too.
A deeper queue needs larger budgets for owners, which bound what a staller can hold. A leader that stays so slow should hand over instead. That is not built: a host that steals time from all three nodes would have them take turns for ever.
