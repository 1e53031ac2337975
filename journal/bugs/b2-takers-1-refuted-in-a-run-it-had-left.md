# A wrong output passed after its machine was refuted in a run that it had left

Ids: b2-takers-1
State: fixed
Found by: an independent test of the rule for who took a root's steps, on 7144e851 and 4cc39a29

## How it showed

Two machines shared a fault. While the second checked the wrong root of the first, the first left another job, and the referee refuted its signed prefix. The wrong output was then accepted with no recall, until that other job closed.

## Cause

Whether a worker awaits a verdict was read from the attempts that it holds, and it does not hold one that it has left. For the same reason, a prefix that was refuted in a recall held none of its results.

## Fix

`Worker.unjudged` reads the attempts of a worker in all its open jobs. Acceptance, grants and provisional backlogs all ask it. We did not raise `sound_from` at every exposure, since that could not be undone if the program proved to be the cause.

## Test

`TestAResultIsRecalledIfItsMachineWasRefutedInARunThatItHadLeft` and `TestAPrefixThatIsRefutedInARecallHoldsTheResultsOfItsMachine` in `internal/protocol/ledger` fail without the fix.

## Cost

For a worker that has ever been exposed, each grant and each acceptance reads its open jobs in memory.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
