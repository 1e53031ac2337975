# One list that the bucket refused to give stopped every write

Ids: b2-copies-1
State: fixed
Found by: an independent attempt to break the fixes of restores, on 4de5de28. No release had it.

## How it showed

The store refused one `revoked.*` object, as it would a rotten one. No write was confirmed until the node was restarted.

## Cause

The fix of b2-restores-7 reads the list back before each note, and failed on every error but "gone".

## Fix

A list that does not come back, for any reason, is stored anew under another key.

## Test

`TestAListThatTheBucketRefusesToGiveIsStoredAnew` in `internal/coordinator/rollback` failed first.

## Cost

One needless put after a read that failed by chance.
