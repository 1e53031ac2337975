# A leg is a job

## The problem

A lost run is finished by a trusted worker. If 1% of the machines leave each hour, the trusted workers would do half of all the work of five-day runs.
So such runs must be cut. The ledger was already large, so we looked for the cut with the fewest new rules.

## The design

| option | |
| --- | --- |
| The client submits a chain of batches. | It needs a client that lives for days, and gives 80 receipts. Set aside by argument. |
| One record with the attempts of all legs. | Every rule that reads a job's attempts would have to ask for their leg. Set aside by argument. |
| A record for each leg, made at submission. | An executable's length is not known, and every count of jobs would be wrong. Set aside by argument. |
| **The job's index holds its latest leg. An accepted leg moves to a new index.** | Draws, disputes, finishes and recalls need no change. Counts, cancels and mounts see one job. |

- **A leg's trace counts from 0.** With the run's own numbers, leg 80 would have the long stretches and sections of a five-day run, and a silent liar would cost the referee as much.
- **An executable's leg ends paused, and that end names one blob by SHA-256.** Otherwise a node would have to walk a gigabyte of chunks before it accepted each leg.
  The blob begins with the files, as any output does, so the lab can fetch them in the same way. The cost is that the last step touches the whole state. A dispute or a sample of it uploads all of that.
- **The mark of state 0 is the fingerprint of its digest.** So evidence needs no more of the start than its step does.
- **Freed starts are computed again as lost outputs are.** We keep every 2ᵏth, at most 10. So a recall costs at most about a fifth of a run.

## What the simulator found

Before legs were released:

- A worker that resumed from a checkpoint then loaded its leg's start over it, and was convicted. This was the worst.
- Honest answers about a leg's step 1 failed a check of the mark of state 0.
- In one night of 600, honest parties left the first runs to two stalling parties, and waited for them again in every leg.

The exhaustive search plays one leg move by move, and the events between legs in every order (`-search legs`). Nine bugs are planted for it.

## The ratio

`go test ./internal/testbed/sim -run RunsOfDays -targets -shrink 30` has five-day runs with 1 GB of state, in legs of 90 minutes, two runs for each slot. Links are 20 Mbit/s up
and 100 down. Each hour 1% of the machines leave, 2% of the slots are hostile, and 1% are trusted. The target is 1.08.
`-haste 30` divides the runs, legs, states and lifetimes by 30, and leaves the timeouts as they are. Each figure is from one seed.

| scheduler, on 100 slots with `-haste 30` | ratio |
| --- | --- |
| legs in any order | 1.140 |
| the run with the furthest to go is first | 1.125 |
| and the backlog counts the legs to come, so slow machines are still wanted | 1.088 |
| **and checks go before first runs, so there are runs to choose from** | 1.076 |

With the third, 300 slots took 1.219. A run that had once waited for a trusted worker never caught up, and the fleet stood idle at the end.

| the last of those | ratio |
| --- | --- |
| 100 slots, no haste (just before bb6ec592) | 1.055 |
| 300 slots, `-haste 30` (the same) | 1.060 |
| 100 slots, `-haste 30 -seed 2` (3f018dea, as are the rest) | 1.078 |
| 100 slots, `-haste 30 -runs-per-slot 1` | 1.225 |
| 100 slots, `-haste 30 -leg 0` | stopped at 2.9, with 144 of 200 jobs open |

We have not simulated all 3,000 slots. Without haste, that would take over five hours.
With one run for each slot, a slot has nothing to do while its run's state is uploaded or waits for a trusted worker.

All the attacks of a tenth, on runs in four legs and 300 slots, stayed within their bound on wrong outputs, with a ratio of at most 1.071 (`-run OnRunsInLegs -full -shrink 10`).

## On real processes

An executable's run in 21 legs lost a machine in every third, and had a liar in leg 14. It gave the native output, and the verdict named the liar's step.
A model with 72 MB of state, nearly all of it a constant table, uploaded 72 MB for its first leg and 2.2 MB for each later one.
