# A gamble that was lost to the referee put no party in doubt

Ids: b2-recalls-6
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

Much of the weight was offline, so the check of a false first root fell to the referee. The liar was convicted, and its party's doubt stayed 0.

## Cause

A stand-in logs no draw. The first root counted as a gamble only while the job had no draws at all, and a party was then drawn to check the replay.

## Fix

An attempt's record says that the referee stood in for its check. Draws that check a replay or make a recall no longer hide a first root that had no draw. That covers a replay which was begun early, too.

## Test

`TestAGambleThatIsLostToTheRefereePutsItsPartyInDoubt` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

A new field in an attempt's record.

## Attempt to break it

An independent tester: Its script passes. No other input was run.
