# A machine whose flip made its run endless was never named

Ids: b2-known-48
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

A flipped bit kept a model of ten steps from settling. A trusted replay ended the job. The faulty machine had no verdict, and stayed `active`.

## Cause

Every verdict rests on a signed root. The run was called off before it had one.

## Fix

The leader logs that a late run has passed the end of a root. If it is past the end of the trusted replay when the job ends, it is not called off. Its worker is told to fail in the next step and commit, and an ordinary dispute names the first wrong step.
The worker checks for itself that it is past that step. Its root is refuted as it is logged, so the made-up failure never stands, and no verdict may name a step after the replay's last.
A worker that does not obey is closed, with no blame. So is one that has signed no prefix, or is not yet past the end.

## Test

`endless_flip.txtar` used to require that there was no verdict, and now requires one at step 5. `TestARunThatHasPassedTheTrueEndIsStoppedAndJudged` has the ledger's part. The script that first showed the bug passes.

## Cost

The job stays open, and `wait` waits, for the dispute, or for one timeout of progress if the worker does not obey. Orders have a new field.

## What else was tried or weighed

To log only the run's prefix would give a range. To name a step from it, every heartbeat would need the claims, and evidence a new form. Neither was built.

The first form believed any step that a worker reported. `TestAStallerCannotKeepTheDecidedJobOfASmallBatchOpen` failed, so a run must now have signed a prefix.

`TestRealPrograms` would have waited in vain after such a flip. We did not show that this caused its one failure, in `numpy`. That model's own loop has a fixed count, and [another bug](jail-20-liar-in-openblas-escaped.md) showed in just that way.

## Attempt to break it

An independent tester: A hostile trusted worker and an accomplice had an honest late run stopped, three times: both were convicted, and the honest worker got no verdict or suspicion, though its run stays marked as refuted. The original script timed out once on a loaded machine, and passed with a longer wait. Legs, heirs and ranks were not run.

One lead is unexamined. With a hostile trusted worker and an accomplice, an honest run that is told to stop stays marked as refuted. It gets no verdict, but by reading its worker's earlier results can be recalled.
