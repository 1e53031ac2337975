# A trusted machine that had failed an admission test confirmed others that drifted as it did

Ids: break-ledger4-2

State: fixed

Found by: an independent tester of the ledger's fixes, on 707707ae

## How it showed

Three machines added in the same other order. Each failed an admission test, and passed a later one. The operator trusted one of them. The other two needed a replay, and got it from that one.
Eight wrong outputs were accepted, `wait` exited 0, and `report` said yes.

## Cause

A twin of [known-19](known-19-drifting-alike.md). A failed test counted as a drift where two workers agree, but not where a replay is given out or believed.

## Fix

One rule now serves both. A trusted machine that has given another root in a test of a step function replays that program no more, and its replays in undecided jobs count as ordinary runs.
As for any worker, its earlier results are not recalled for that. `status` and the worker say why it takes no replay.

## Test

`TestATrustedWorkerThatHasFailedATestConfirmsNoOtherDrifters` in `internal/protocol/ledger` fails without the fix. `TestNoOrderOfEntriesStopsANodeWhoseWorkersFailTests` plays random entries with such failures.
With the tester's script, no wrong output was accepted in three runs.

## Cost

That lasts for good, so the program's replays fall to the other trusted workers. The coordinators' own pool sits no tests.

## Attempt to break it

An independent tester, on 649606fe, ran the script again, and no wrong output was accepted. It then had the only trusted worker fail a test and mended it, with the coordinators' pool drained.
Three jobs waited for a replay, and `status` said why. Neither `reinstate` nor a new `trust` helped. The machine replayed them once it had enrolled under a new name, with an empty folder, and was trusted.
So replays can always be had again, and the runbook now says how. 2,000 runs of random entries, with failed tests, removals and second names, stopped no node.
