# The recall of a dropped run in legs waited beside idle workers

Ids: b2-days-3
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

A machine that had run the first leg was convicted a day after the drop. No other machine was ever admitted to the program, and later nights waited.

## Cause

An admission test was set only if the latest leg had its start. The test begins at step 0.

## Fix

One rule now says whether a dropped job can be run: all the blobs that it needs from its first step are still named, by whatever record. See [days-7](b2-days-7-drop-shields-a-lie.md).

The script then passed, but with `wait` exiting 3. While a leg was run only to give the next its start, later nights were called blocked. They now count as being checked.
`TestAConvictionHasEachLegOfADroppedRunCheckedInTurn` fails without that.

## Test

`TestADroppedLieInALaterLegIsFoundFromTheFirstLeg` in `internal/protocol/ledger` fails without the fix. The tester's script passes. Only the script goes through the admission.

## Cost

None.

## Attempt to break it

An independent tester: A day after a drop, a machine that had run some of six legs was convicted. The recalls ended, and `wait` on the next night exited 0, also on a ledger from 88c8937c. The node's own worker was not drained.
