# New machines whose files lack the bucket serve, and call the blobs lost

Ids: blobs-9
State: fixed
Found by: an independent tester, who tried to break the fix of blobs-6

## How it showed

Three nodes with a bucket were replaced in turn, on empty directories, with files that lacked it. Each became a follower, and `results --out` then said
that outputs are lost from storage. It showed in 6 runs of 6, and the control passed. On 7d183a9 it showed in 3 runs of 5.
With only one node replaced, the blobs were declared lost, and the other two had them back in about a second.

## Cause

The note of blobs-6 is on the old disk, and the ledger does not know that the cluster has a bucket. That file names this case as left.

## Fix

A node's report at the vote gate says whether its file has a bucket. A node on an empty disk whose own file has none exits with status 2 if another has one.
A node with data is not stopped, since a cluster gets its bucket one node at a time.

## Test

`TestANewMachineWhoseFileLacksTheBucketDoesNotJoin` fails without the fix. The tester's script printed `this node's configuration has no bucket`, and has been removed.

## Cost

One more field in a report.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, and the new node stopped with the reason. Growth and restores were only read. Nothing was found.
