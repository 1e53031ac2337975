# A dropped run in legs could not be retried

Ids: b2-days-4
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

A job with no input was cancelled after its first leg. A day after the drop, `retry` said that its inputs were gone.

## Cause

`retry` asked about the latest leg, whose start was freed. It begins at step 0.

## Fix

One rule now says whether a dropped job can be run: all the blobs that it needs from its first step are still named, by whatever record. See [days-7](b2-days-7-drop-shields-a-lie.md).

## Test

`TestADroppedLieInALaterLegIsFoundFromTheFirstLeg` in `internal/protocol/ledger` fails without the fix. The tester's script passes. Only the script goes through `retry`.

## Cost

None.

## Attempt to break it

An independent tester: A day after their drop, a cancelled run in legs was taken by `retry`. Two with alarms were retried with their descendants, and accepted.
