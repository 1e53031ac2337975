# Short stretches at both ends of a run

This holds for step functions. For executables it was **replaced** by [delivery from the root](delivery.md), since re-running even a short stretch meant uploading all of the memory.

**Problem.** The coordinators are under 1% of the fleet's cores, and a verdict is meant to cost them one step. But the referee re-runs the first and the last stretch of every job. All stretches had one length of at least 65, so it took 129 steps or more of a job of 200.

| for a job of 200 steps | the referee's steps | states that a worker hashes with SHA-256 |
| --- | --- | --- |
| before | 129 or more | 4 |
| all stretches of 2 | 2 | 101 |
| all stretches of the square root, 14 | 18 | 15 |
| **stretches of 14, with a short one at each end** | **4** | **16** |

These are counts, not timings. A SHA-256 of the ocean's state costs more than a step, so the second row would have slowed every worker by half.

**Decision.** The two ends are stretches of their own, with one step in 75 each, and at most 64 (46318e4). The night's deliveries fell from 639 steps to 128 with it. We first chose one in 100. The test that a
shared drift at step 64 of 5,000 is refused then failed, so we changed the share and kept the test. An admission test has at most a sixteenth of its job's steps, or 8.

**What it broke.** Short runs now have many checkpoints, and an admission test kept its trace file in memory. With states of 64 MB, workers peaked at 984 MB where they had needed 151. A test
now keeps nothing but its root (171b58c).
