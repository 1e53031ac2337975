# An independent tester of the last fixes to the ledger

On e194e56 and b29336c. The finds are [break-ledger3-1](../bugs/break-ledger3-1-barred-pool-stops-the-nodes.md), [break-ledger3-2](../bugs/break-ledger3-2-suspension-in-one-lab.md) and [break-ledger3-3](../bugs/break-ledger3-3-states-that-cannot-be-rebuilt.md).

## What was tried

On real processes, always with one node: six reproductions, pools that were quarantined during replays, step functions with a value outside their state, an early drifter, retries, and jobs whose names begin with a dot.

In the ledger alone: about 34,000 runs of [the last tester's random moves](tester-break-ledger2.md), 24,000 of them with the fixes. In 300, a second ledger was loaded afresh for each entry, and never differed.
No job stayed open. About one run in 1,000 ended with a blocked recall, which had been given up or had lost three replays.
The auditor complained in eight runs that a worker was not heard. In those that were read, that was a trusted replay which a recall turned into an ordinary run in the very entry of the acceptance, so the auditor was misled.

In 40,000 more runs, on 5e90539, trusted workers cheated too, and pools were barred more often. Nothing panicked, and no job stayed open. The auditor made 175 complaints, most of them that an honest root was refuted.
Those that were read had a trusted worker that lied. The rest were not examined.

## Leads

These were only read.

- A barred pool's replay that never gave a root becomes a debt of the job's recall, which only another replay can pay.
- A drop turns `check-first` into `yes` for a reinstated worker's results, once their inputs have gone.
