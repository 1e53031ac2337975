# Owners that lost a run started nothing while another machine repeated it

Ids: break-last-ledger-2, a twin of break-liveness-1

State: fixed

Found by: an independent tester of the last fixes to scheduling

## How it showed

Two owners each had a machine come back with an empty disk, too small for the long run that it had lost. A third owner repeated both runs.
Another batch then started no job in 35 s, though those two owners and the trusted slot were idle, and `status` gave no reason. It showed in both runs.
The same script passes at 7d183a9, and with no run lost.

## Cause

As in [break-liveness-1](break-liveness-1-stuck-debts.md). Its fix leaves out a job that waits for a worker. One that is being run, and has no root yet, still counts toward
the trusted workers' backlog, though no replay can be asked for. By reading, that lasts for the whole run, and only for an owner that has lately lost more work than it has had confirmed.

## Fix

A job counts toward that backlog only once it has a root.

That leaves a twin: long replays that really are due held the same owners back for hours, beside a batch that nobody else could run. So such an owner is now treated like a slow worker.
A batch prefers others, and takes it once it has had no other for the time of a run.

`status` now also explains a batch that has had no run for 20 s and has none of the earlier obstacles: it waits for trusted replays, for a drawn party, for a worker that lost a run,
for workers that are busy with other batches, or for owners' budgets.

## Test

`TestOwnersGoOnWhileAnotherRepeatsTheirLostRuns`, `TestOwnersThatCostReplaysStartJobsThatNobodyElseWill` and `TestABatchThatWaitsBesideAnotherIsToldWhy` in `internal/testbed/sim` fail without the fix.
The tester's script passes.

## Cost

An owner that loses runs is held back about one run time later.

Four nights of `TestWhatHearingCosts`, at a tenth of the size and with one seed, before and after this fix and those of the recalls beside it: night 1.80 and 1.80, stalling 1.46 and 1.25,
turncoat 2.12 and 2.08, give-backs 1.28 and 1.45.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the mended reproduction, which passes. Nothing else was tried.
