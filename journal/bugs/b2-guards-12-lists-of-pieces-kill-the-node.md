# One lab's token killed a node with lists of pieces

Ids: b2-guards-12
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

600 offers at once, of 4.5 MB each, took a node past its 2 GB.

## Cause

The route of blobs is marked as streamed, so its bodies are not charged. But two of its handlers read a list into memory.

## Fix

Both use `blob.ReadList`, which charges the connection for four copies of the longest list that the blob could have. By reading, an upload that is broken off kept its list too, for each size that was given for one digest. Only the last is kept now.

## Test

`TestALabIsChargedForItsListsOfPieces` in `internal/coordinator` fails without the fix. The script that showed the bug passes, and the node took 930 MB.

## Cost

None for uploads within the node's budget.

## Attempt to break it

An independent tester: The original script passes. No other input was tried.
