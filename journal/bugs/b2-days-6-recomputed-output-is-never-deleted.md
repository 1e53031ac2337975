# An output that was once computed again stayed in the bucket after a drop

Ids: b2-days-6
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

The bucket lost an output, which was computed again. The node was restarted, and the batch dropped. Its other output was deleted, and this one stayed.

## Cause

The new object had the ledger's present count of namings, as if a record were to follow. None did, so every later process took it for the object of a newer ledger.

## Fix

An object of a blob that is named already gets the count of the latest record. That also covers a delivery in a recall, which counting a found blob would have missed.
Objects that an earlier release has stored like this still stay: nothing tells them from those of a newer ledger.

## Test

`TestAnObjectThatReplacesALostOneGoesWithItsRecord` in `internal/storage/blob` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. After 34 rounds of computing and dropping the same outputs, on three nodes that were killed or paused, only the program and the two inputs were left in the bucket.
