# Keeping the referee's work small

For executables, the checks before acceptance have been [replaced](delivery.md).

The coordinators are under 1% of the fleet's cores, and a verdict is meant to cost them one step. A review found two places where they did far more, and one where a liar could dodge them.

## The checks before acceptance

**Problem.** The referee re-runs the first and the last stretch of every job. All stretches had one length of at least 65, so it took 129 steps or more of a job of 200.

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

## The search for hidden state

**Problem.** Before each fault verdict on a lab's program, the referee made sure that no hidden state explained the step. That took 2s + 2,074 steps for step s: more than a whole replay, which any liar could order.

| option | the referee's cost for each verdict | an honest worker is safe from |
| --- | --- | --- |
| as it was | 2s + 2,074 steps | whatever the search finds |
| search once for each program, at its first dispute | the step, taken again to be sure | only flaws that show in that one job. Worse, that dispute's state comes from a cheat, who could make the program look flawed and so excuse all later cheats. |
| **search once from a job's input, and have the accused search before it signs** | the step, taken again to be sure | whatever the old search found |

**Decision.** The last (46318e4). The search protects the worker, so the worker can pay for it. It runs only if the worker's own answer would convict it. The referee need not believe the outcome,
because a cheat could always refuse to answer. The three programs with late hidden state still blame nobody.

The price is time: the search now counts against the worker's timeout. Each of its two long parts is given up after 3 s, where the referee allowed itself 10.

## Which build is judged

**Problem.** Each answer said which build had made it, and a build that the referee could not run meant drift. So a liar named such a build in its last answer.

Binding the build at the grant is not enough, since the liar can claim that platform when it connects. So a job also keeps only the builds that every node can run when it is submitted. The price is
that one coordinator without the jail makes the whole fleet run WebAssembly. The stamp that trace files carried of their build became needless, and is gone.
