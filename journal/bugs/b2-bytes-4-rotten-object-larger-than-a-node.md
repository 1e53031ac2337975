# A rotten object that did not fit a node's disk was never computed again

Ids: b2-bytes-4
State: fixed
Found by: an independent test of stored bytes under disk faults, on 88c8937c

## How it showed

An output of 120 MB rotted in the bucket, and the node had 100 MiB. `results --out` said that the node's disk was full, while `wait` exited 0.

## Cause

A node judged an object only after it had copied it to its disk.

## Fix

If there is no room, the fetch hashes each of the blob's objects as a stream (`withdraw.go`). Downloads, the daily check and the confirmation of a loss all use that fetch.
No reader is sent to an object that has been found rotten, so an older sound one serves. A lost blob whose object is sound after all is back, even if no node can hold it.

## Test

`TestAnObjectThatDoesNotFitTheDiskIsJudgedButNotForEachRequest` and `TestReadersAreSentToASoundObjectOnceTheNewestIsFoundRotten` in `internal/storage/blob` failed first. The tester's script passes.

## Cost

A fetch that fails for lack of room now reads the whole object. After a pass, the object is left alone for 10 s and ten times as long as the reading took, so rot in that time is seen later.

## What else was tried or weighed

A verdict of rot could be remembered too, to spare readings. But a bucket that had garbled for a while would then have a sound blob called lost from memory. Nothing is deleted on such a verdict.

## Attempt to break it

An independent tester: Its script passes. Reading found no path that deletes a sound object; no other disk sizes were tried.
