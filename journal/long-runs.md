# Resuming a long run after a restart

## The problem

Everything had been built and timed on runs of a quarter of a second, where a lost run costs nothing and a wrong guess is
corrected at once. A real run takes 18 minutes or days. Three things then matter that did not: a restart must not cost the
run, a machine must not be given more than it can hold, and the leader must not act on a guess. This entry is about the first.
See [a worker's limits](worker-limits.md) and [the rehearsal](runs/rehearsal.md) for the others.

All figures are from a busy 32-core machine, with a load between 50 and 200.

## Resuming (3bf1ece)

The prover already carries on from any tape, and trusts nothing on it. What was missing was to find the tape again. A
finished trace has its label after the tape, and an unfinished one has no "after".

| option | |
| --- | --- |
| The label at the head of every tape. | Every short run would write its task first, and every reused file would look unfinished after a crash. Set aside by argument. |
| A separate checkpoint file, replaced by rename. | Each state is written twice, and the marks before it still need syncing. Set aside by argument. |
| **A small bookmark beside the tape, written once a run is 10 s old.** | A short run pays for one look at the clock every few milliseconds. |

The bookmark says whose tape it is and how far the run had got, but on purpose not how much of it is good. So nothing has to be ordered against it but
the first sync, and no state of the disk can be wrong in a way that matters. The tests cut, tear and swap tapes, and the
simulator's honest workers resume from damaged ones. The syncs themselves are untested: that takes a real power cut.
