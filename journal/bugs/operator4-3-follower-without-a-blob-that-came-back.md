# After a pause of the only holder, new nodes passed for `follower` without the blobs

Ids: operator4-3
State: fixed
Found by: an independent tester of the operator's procedures, on 50c21cca

## How it showed

A lone node grew to three over a slow link. While the new nodes copied, node 1 was down for a while, and workers asked for the inputs. Once it was back, no node was `recovering`, but only node 1 had them.
Its machine was replaced, and both inputs were gone. It showed in 3 runs of 3.

## Cause

A blob that somebody waits for is called lost once its holder has been silent for 30 s. A node [settled](storage-7-follower-without-blobs.md) without such a blob, and never took that back.

## Fix

A node now keeps watching. It is `recovering` while it holds a blob that the ledger calls lost, which lasts until a majority or the bucket has it. And a blob that it lacked when it caught up stays owed, so it is `recovering` again when that is found.

With only that, a node was still `recovering` after every node had both inputs. The search for lost blobs rests ten times as long as it took, and on the slow link it had taken long. A node that holds one no longer rests.

## Test

`TestABlobThatWasTakenForLostUnsettlesItsHolderAndThenThoseWhoLackIt` fails without the fix, in both its cases. The tester's script prints `every input is there`.

## Cost

A node that has been ready can give 503 at `/readyz` again, while it goes on answering calls. That also happens for a second or so when a lost blob is uploaded again. Each node reads the list of lost blobs twice a second, or less often if it is long.

## Attempt to break it

An independent tester reran the script on 311ccb0f, which passes, and found [break-storage8-3](break-storage8-3-unreadable-lost-blob.md).

Another, on 977e5f3b, put a lost blob back on one node of three, sound and spoilt, and on a lone node after its batch was dropped. Every node became ready. They did not slow a link.
