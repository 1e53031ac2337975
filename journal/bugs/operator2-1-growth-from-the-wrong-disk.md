# A lone node that grew on an old or empty disk served callers who had seen more

Ids: operator2-1
State: fixed
Found by: an independent tester of the operator's procedures, on ace4183

## How it showed

Node 1 restarted with its new file on an older copy, or on an empty directory. The three nodes served, and confirmed a submission of a user whose mark covered a batch that they lacked.

## Cause

A cluster of several nodes ignored the marks of a lone node, which named no history. Just after the growth, every caller has such a mark.

## Fix

[The node's note](known-44-notes-off-the-disk.md) now keeps such a cluster at the gate. In case that is lost too, a lone node's mark names its history, and the grown cluster checks it.
A lone node's `--lost` does not show in its log's terms, so it adds an entry to the ledger's history, and the marks from before that entry stop nothing.

## Test

`TestAMarkFromBeforeTheGrowthStopsAClusterThatGrewFromTheWrongDisk`. Without the fix the write was confirmed. The tester's script prints `the nodes serve nothing`, for both disks.

## Cost

A lone node's mark is about 80 bytes longer. The first such mark that a grown cluster does not bear out has the node read the ledger's history once.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script with an old disk, and the nodes served nothing. A lone node that had been restored twice then grew to three. Its user and its
workers had marks from before, and none of those stopped it. Nothing was found.
