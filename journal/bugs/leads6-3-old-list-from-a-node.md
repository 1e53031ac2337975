# A node with the old files taught callers a retired address

Ids: leads6-3

State: fixed, but for a move back

Found by: the author of the second fix of [operator3-1](operator3-1-rehearsal-at-a-retired-address.md), by reading

## How it showed

On real processes, node 3 moved and was started. Nodes 1 and 2, which had not been restarted, still listed its old address, and a client with the new token took that list. The command line stores what its client takes.

## Cause

A list does not say how old it is. To a caller, a new token with an old list looks the same as an old token with a new list.

## Fix

Each node already stores the moves that it hears of from the others. One that knows of a move that its files lack now sends no list, so its callers keep theirs. No client has changed.

A node hears of a move only when a node with the new files first reaches it. Until then a caller with the new token still took the old list.

**The second fix** needs no number in the token. `cluster nodes` notes the addresses that nodes have left, and callers tell a node which addresses they believe. If most of those agree with the node's, it corrects only one that it knows to be retired.
So a node with the old files, which has never heard of the new address, gives that back as it is.

## Test

`TestANodeWithTheOldFilesTeachesNobodyARetiredAddress` in `cmd/twinstep` fails without the fix. `TestANewTokenKeepsItsAddressesBeforeTheMovedNodeStarts` failed until the second fix. `TestACallerKeepsAnAddressUnlessItIsKnownToBeRetired` has its rule.

## Cost

A response may lack `Twinstep-Nodes`. During a move, `token refresh` needs a node that has the new files. It used to print a token with the retired address.

The second fix adds a header to requests, and `retired` to the configuration of a cluster that has moved a node, which earlier builds refuse. If an earlier build has moved a node, the nodes do not know what is retired, and only the first fix holds.
A token that has a tunnel to one node keeps it, and so do the tokens that are made with it. Callers do not learn a move that was made by editing the files. `token refresh` still prints the node's own list.

## Attempt to break it

An independent tester read the change and each reader of the header, in the Go client, the worker and Python. All keep their lists if it is missing, and `token refresh` goes on to another node. The two tests behaved as stated in four runs each. No case of its own was run, and nothing was found.

The second fix: an independent tester found that the bug still shows [if a node moves back](break-storage8-4-move-back.md).

Another moved all three nodes in turn. Each new token kept its address before that node had started, which it did not on 50c21cca. Two workers followed, and ran a batch after a restart with their first tokens.
Once all three addresses of the first token were retired, the command line no longer reached the cluster with it. It takes such a token for a tunnel's, by a rule that has not changed since 50c21cca.
