# Leaving the second wave free for checks

## The problem

`accept real_size --scale 0.15` had once [stopped](delivery.md#where-the-rest-went) because no job ended for 180 s. We ran a small batch again, and read the history of every job.
With runs of 40 s, the first result came after 158 s (990760a). On 12 machines with runs of a minute, it came after 266 s (36b4b62). Two runs should be enough.

A slot is given its next run shortly before the present one ends, so that it never waits for the network. But the first runs of a batch begin together and end together. When the slots asked
for more, no root had been logged, so there was nothing to check, and every slot got another new job. By then a small batch was down to its last two jobs for each slot, which also start before any check.
A program whose trial was short made this worse, because its runs always seemed about to end.

A liar gained too. One had committed or begun ten runs before its first lie was compared with anything.

## The options

Mean ratios of 8 or 16 seeds in the simulator. In brackets is the time of the first result, in runs.

| | 432 jobs on 32 slots | 65 jobs on 32 slots | 36 jobs on 12 slots | 96 jobs on 24 uneven slots, after a short trial |
| --- | --- | --- | --- | --- |
| as it was | 1.024 (2.0) | 1.206 (2.8) | 1.174 (4.0) | 1.147 (3.4) |
| Only the last job for each slot starts ahead of the checks. | 1.023 (2.0) | 1.206 (2.8) | 1.174 (4.0) | |
| The last three do. | 1.028 (2.0) | 1.206 (2.8) | 1.174 (4.0) | |
| **Until a job has ended, no new job is queued behind a long run of the same batch** (390134f). | 1.024 (1.9) | 1.222 (1.9) | 1.168 (2.0) | **1.097 (1.7)** |

We had blamed the rule for the last jobs, but the two middle rows show that it does not delay the first result. The first of them also made a test fail, by causing a trusted replay, so we dropped it at first.
The first version of the last row applied to every batch. It kept short jobs from being queued, and three tests failed, so it now leaves alone runs under 2 s and workers that hold another batch's runs.

It costs each slot one round trip, once or twice in a batch. The draw is not touched: the rule only withholds first attempts.

On the 12 real machines the first result then came after 120 s. On 32 cores, the workload that had stopped ran to its end in 216 s, with runs of 41 s (79725d2, one run).

## The last jobs, after all

Results also paused near the end of a batch, while its last two jobs for each slot ran and no check did. That lasted 2 to 3 runs in the simulator, and once 156 s with runs of 45 s on real processes. It cost no time, but the batch looked stuck, and
the acceptance driver gives up after 180 s. So we dropped the second row too early. With one last job for each slot, the longest simulated pause is 1 to 1.5 runs, and the ratios move by at most 0.014. We took it after all (443238a).
The test that had failed, `TestAPressingBatchCostsNoWorkerTheAttemptsThatItHasQueued`, passes with it now. We did not find what changed that, and it may be chance: with either setting, short runs that wait behind urgent long ones miss their deadlines by the hundred.
The change has been tried only in the simulator and the tests. All our figures from real machines are from before it.

## What is left

The end of a batch leaves each slot idle for about 0.6 to 1 run. That is 2% of a batch with 27 runs for each slot, and 10 to 17% of one with 6 or 8. The last job's checker is drawn among half of the fleet,
so it cannot be sent to the one slot that is free. We saw no way to change that without weakening the draw.
