# Treat a job that cannot afford a mishap as one of the last

## The problem

[Finishes and heirs](finishing.md) were built, and every night still missed its target. A tenth of the large night was cut off at 2.36 times the ideal, with 4% of trusted work. We had guessed at the causes.
So the simulator now keeps an account (`sim/account.go`): all work by its purpose, idle time by when it was, and the stories of the last jobs. Every change below came from one of those stories.

The leader was impatient only once all jobs of a batch had started. That is right if runs are short. But a run of four hours and its check take 1.03 times the large night's ideal by themselves.

## The floors

| the lab's night, as a share of the ideal | |
| --- | --- |
| the jail | 3.0% |
| runs that drift, and the unsigned ends of lost ones | 0.3% |
| machines that drift in their admission test, which the ideal counts | about 0.3% |
| staging, and the start | 0.2% |
| the last wave, on machines whose speeds differ fourfold | about 1% |
| a loss in the last wave: an opening of eight minutes, and its finish | 1.6% or more |
| **in all** | **about 1.065** |

With replacements, losses need 0.72% of trusted work and drift 0.26%. The 29 slots are 0.99%, so they are never idle, and each further 0.01% adds a point to the ratio. The floor is about 1.11.

The large night loses 4.7% to staging (10 TB through 30 Gbit/s), 4% to the jail and shared checkpoints, and 2% to steps that heirs repeat. The lab's download takes 4.4 hours, and the shortest jobs
come last, so it is still 45 minutes behind when the fleet is done. That is 1.29. Against an attacker who keeps an honest pace and lies in the last step of a four-hour run, no rule can beat three of those runs, or 1.55.

## What each change gained

Each row adds to those above it. They are of a fortieth of the large night on seed 3, unless they say otherwise. We did not have the processor time to take each change out again by itself.
The last column has the gains by themselves in small cases, from `critical_test.go` and the simulated miniature.

| change | ratio | trusted | by itself |
| --- | --- | --- | --- |
| Jobs declare their lengths (76d4b3de). Seed 1, with no ranks. | did not end | 4.2% | |
| Critical jobs get the short waits. Probation. Idle trusted slots replay beside a dispute. | 1.96 | 3.3% | A silent owner of 16 slots holds one run. |
| A wide job waits for free slots. Volunteers leave the critical runs. A root that is too quick is replayed at once. Large states are shared every half hour. | 1.58 | 2.5% | Wide jobs: 1.16 to 1.08. |
| Nothing is queued behind a long executable. A machine that has left is not awaited. | 1.59 | 2.0% | Replays for healthy rented machines: 57 to 0. |
| An early output outlasts a lost check. A sole holder that has left is replaced at once. | 1.34 | 2.1% | |
| The same at a tenth, seed 2 | 1.33 | 1.8% | |
| Volunteers leave the runs that are over 1.25 times the mean, and their losses are closed while the opener is still there. | 1.36 | 1.2% | |

In the simulated spot miniature, an heir waited 40 s for a machine that had hung up, which is three of its hours. Closing that run sooner, and counting runs of 5 s as long, took its ratio from 2.04 and 1.64 to medians of 1.42 and 1.36.

The lab's night in full went from 1.12 to 1.100 with the second row's changes, and to 1.083 with the rest, early deliveries and the comparison of a check's prefix with the first root.
With replacements it went from 1.196 to 1.128, when probation also stopped the instant liars, openers delivered during the finish, and the longest replays went first.
[The runs](runs/nights-with-critical-jobs.md) have the last figures. **The simulated nights still miss, by about a point for the lab's and up to three for the large one.**

## What we got wrong

- **We blamed the hostile workers.** Most of the tail was honest machines that had left. A question to one was given the hours that rebuilding a state may take, and the job's other holder often left meanwhile.
- **The leader queued a run as soon as the one before had had its declared time.** The new run then waited for up to an hour, seemed to crawl, and was replayed.
- **A node's own pool took every replay at once.** It never stages, so its queue counted as empty. Finishes became late in that queue and were replayed. A tenth of the lab's night with replacements took 1.37 with that fault, and 1.24 after the first changes.
- **A replay beside a running check is not safe by itself.** An independent check on paper showed that it could share a drift with the first run, and be accepted before the honest check was logged. Such a replay is now marked, and waits.
- **Putting long checks first starved the short ones** into lapses and replays. A check whose deadline is near now goes first again.
- **A party's quickest worker could be a staller.** Honest machines that had once been paused looked hundreds of times as slow, so the staller had all 64 attempts at a job. A night of faults found that.
- **Probation costs small batches of short runs too much.** With runs of a minute it broke two tests, so it begins at five minutes.

Probation stops broken machines and simple attacks. An attacker who signs one honest section passes it, and can then cost its whole budget in replays, as before. No simulated attacker does that yet.

## What the simulator assumes

| assumption | |
| --- | --- |
| The large night's jobs run to their exit, so the wait for a rebuilt state is the real one. The node's own code orders them. One in 50 has four ranks and 20 GB. | new |
| Shared checkpoints queue on their machine's uplink, and the run stands still for half of each. The owner's store is not limited: it is the cloud's own, and the whole fleet writes about 700 Gbit/s. | stricter |
| The lab's jobs must drift, so they are step functions that are billed as an executable. The leader's clock stops while one rebuilds a state. That takes about half a run, and a real executable is allowed over two. | kept |
| An opening or a witness goes back half a run, as with no checkpoints. A real worker with the disk for them needs about an eighth. A sampled delivery of the large night does use them. | harsh |
| In the target nights, a worker with no news reports every 15 s, and not every 4. The leader's prefixes are then older. | new, for speed |

A tenth of the large night takes nine minutes of one busy core, and a full one would take about two hours. It has not been run.
