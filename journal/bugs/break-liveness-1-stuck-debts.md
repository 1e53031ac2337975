# Lost runs that nobody could repeat stopped every batch

Ids: break-liveness-1

State: fixed

Found by: an independent tester of the fixes to scheduling

## How it showed

Two owners each had a large machine and a small one. The large ones were killed, with runs that the small ones had no room for. After that no other batch started a job, and `status` gave no reason.
The same script passes at 7d183a9.

In the simulator, batches with `--both-at-once` also waited for ever once each owner had replaced a machine, though the new machines could run them.

## Cause

It came with [the rule that every member of a pair is heard](promises-1-every-member-is-heard.md). An owner that costs replays starts no job while the trusted workers are behind.
A lost run counted as such a replay before its job had any root, when no replay can be asked for. So the idle trusted workers could never catch up.

## Fix

A job that has waited 20 s for a worker, or that waits for a lost input, counts neither against its debtor nor toward the trusted workers' backlog. It counts again when it gets a draw or a run. The debt itself stays.

## Test

`TestLostRunsThatNobodyCanRepeatHoldUpNoOtherBatch` and `TestBothAtOnceGoesOnAfterEveryOwnerHasLostRuns` in `internal/testbed/sim`. Without the fix they printed "the second batch has started 0 jobs" and "4 jobs are still open". The reproduction passes.

## Cost

An owner that loses runs is held back a little less while draws are slow to come. Four nights of `TestWhatHearingCosts` (night, stalling, turncoat and give-backs) had the same ratios and replays before and after.

## Attempt to break it

An independent tester, on 5b4fefd, reran the reproduction, which passes. The owners were still held back for as long as another machine repeats their lost runs:
[break-last-ledger-2](break-last-ledger-2-idle-during-a-repeat.md).
