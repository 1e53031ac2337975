# A cancel, an alarm or a wait spared a silent liar

Ids: b2-known-59
State: fixed, but for the bounds in the decision
Found by: an independent test of the known issues, on 88c8937c

## How it showed

The lab cancelled a batch while the witness against a silent liar ran. The liar kept its range, and stayed `active`.

## Cause

The witness came from an audit. A cancel ended that, an alarm ruled it out, and with no trusted worker it was given up for good, or never begun.

## Fix

One rule says when a job is owed a replay. A cancel leaves it alone, a job with an alarm gets it without an audit, and with no trusted worker it is put off.

## Test

`TestASilentLiarIsNamedHoweverItsJobEnds` and `TestColludersAreNamedThoughTheReplayThatRaisedTheirAlarmIsLost` failed first. The script that first showed the bug passes.

## Cost

One trusted replay for each such job. Its claims stay in the ledger while that is put off.

## What else was tried or weighed

See [the decision](../owed-opponents.md).

## Attempt to break it

An independent tester: The script passes, and a search that was put off names the liar after a drop or a cancel. But a flipped bit in the witness of a cancelled job refutes the true root and recalls the honest worker's results (b2-witnesses-2). And retry is refused after a cancel while a witness runs (b2-witnesses-3).
