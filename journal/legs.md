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
