# A sound heir was marked for the drift of its leaver

Ids: b2-takers-3
State: fixed
Found by: an independent test of the rule for who took a root's steps, on 7144e851 and 4cc39a29

## How it showed

Two machines drifted alike. One left, and a sound heir ended its run. The root was refuted, and the other machine then got its drift verdict. The heir was later trusted, but got no replay of a step function.

## Cause

A drift verdict marked each holder of the refuted root. Only the other order, with the verdict first, asked who had taken the steps.

## Fix

`findDrift` marks `game.Culprit` too. An heir that gets a verdict on a step of its own is marked for that step, and its leaver for the refuted ones.

## Test

`TestADriftVerdictAfterARefutationMarksTheLeaverAndNotItsHeir` in `internal/protocol/ledger` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
