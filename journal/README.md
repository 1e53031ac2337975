# Journal

One file for each design decision: the problem and how we knew of it, the options with their numbers and commits, and why
one won. What failed stays in. Figures from the study that came before the code are marked as such.

A commit marked † is not in this repository. The commits between 1fffd0c and aa88f15 were lost with the machine that held them, and only their
final tree was saved, as aa88f15. Their figures are as we measured them, and the names still tell which figures come from the same code.
But those figures cannot be reproduced from history, and neither can the designs that were built and removed in that time.

| | |
| --- | --- |
| **The target** | [the main job](main-job.md), and the baseline; [the calm night's two misses](calm-night.md) |
| **The game** | [the dispute game](dispute-game.md), [the commitment](commitment.md), [judging in absence](absence.md), [a failure is a result](failures.md), [running to the exit](run-to-the-exit.md), [deadlines for runs of unknown length](unknown-lengths.md), [pausing a batch](pausing.md), [recalls](recall.md), [doubt](doubt.md), [three reasons for a recall](recall-reasons.md), [doubt along a chain](chains.md), [states with files](files.md), [the fingerprint](fingerprint.md), [the referee's share](referees-share.md), [delivering an output](delivery.md), [drift](drift.md), [standing](standing.md) |
| **The record** | [the ledger](ledger.md), [the log engine](log-engine.md), [the vote gate](vote-gate.md), [growing](growing.md), [snapshots](snapshots.md), [slow disks](slow-disks.md), [damaged disks](damaged-disks.md), [blobs](blobs.md), [backups](backups.md), [format versions](format-versions.md), [outages](outages.md), [receipts](receipts.md) |
| **The scheduler** | [blind pairing](blind-pairing.md), [the draw](draw.md), [second draws](second-draws.md), [one deadline](deadlines.md), [the first checks](first-checks.md), [budgets](budgets.md), [volunteers](volunteers.md), [undeclared sizes](undeclared-sizes.md), [what it costs](scheduler-costs.md), [suspicion](suspicion.md). The two schedulers that they replaced: [windows](windows.md), [tickets](tickets.md), [leases and hedges](leases.md), [dispatch](dispatch.md), [stragglers](stragglers.md), [taking turns](taking-turns.md), [vanished workers](vanished-workers.md) |
| **The fleet** | [invitations, weights and standings](invitations.md), [workers that come and go](removed-workers.md), [the transport](transport.md), [tapes](tapes.md), [programs](programs.md), [the jail](jail.md), [the same states everywhere](same-everywhere.md), [approximate instructions](approximate-instructions.md), [no silent answers from the jail](system-calls.md), [the confined child](confined-child.md), [comparing with a run outside](comparing-outside.md), [a trial of the jail](jail-trial.md), [unmodified models](unmodified-models.md), [steps that twinstep chooses](automatic-steps.md), [step functions in the jail](step-functions.md), [long runs](long-runs.md), [checkpoints by the clock](checkpoints.md), [huge pages](huge-pages.md), [threads](threads.md), [one rank of MPI](one-rank-of-mpi.md), [the cost of real programs](cost-of-real-programs.md) |
| **Speed** | [scale](scale.md), [separate machines](separate-machines.md), [where the time goes at full size](full-size.md) |
| **People** | [one command for an ensemble](exec.md), [capturing what a program opens](capture.md), [the client](client.md), [the dashboard](dashboard.md), [keeping labs apart](labs.md), [the report and the accounts](report-and-accounts.md), [operations](operations.md), [silent answers](silent-answers.md) |
| **The code** | [packages](packages.md), [the floor plan](floor-plan.md) |
| **Does it hold?** | [the simulator](simulator.md), [one simulator](one-simulator.md), [an exhaustive search](search.md), [mutations](mutations.md), [drills](drills.md), [attacks on the scheduler](attacks.md), [attacking the draw](attacking-the-draw.md), [a review](review.md), [a review of the jail](jail-review.md), [an independent check](independent-check.md), [the tests that changed](changed-tests.md), [the promises](promises.md) |
