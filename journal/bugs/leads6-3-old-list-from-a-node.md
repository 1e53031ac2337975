# A node with the old files taught callers a retired address

Ids: leads6-3

State: fixed once the moved node has started; open before that

Found by: the author of the second fix of [operator3-1](operator3-1-rehearsal-at-a-retired-address.md), by reading

## How it showed

On real processes, node 3 moved and was started. Nodes 1 and 2, which had not been restarted, still listed its old address, and a client with the new token took that list. The command line stores what its client takes.

## Cause

A list does not say how old it is. To a caller, a new token with an old list looks the same as an old token with a new list.

## Fix

Each node already stores the moves that it hears of from the others. One that knows of a move that its files lack now sends no list, so its callers keep theirs. No client has changed.

## What is left

A node hears of a move when a node with the new files first reaches it. Until then it cannot know, and a caller with the new token takes the old list, until a restarted node has answered it.
That loses a write only if a rehearsal is started at the retired address meanwhile. To close it, tokens and lists would have to carry the number of the move. That was not built.

## Test

`TestANodeWithTheOldFilesTeachesNobodyARetiredAddress` in `cmd/twinstep` fails without the fix. `TestKnownBugANewTokenKeepsItsAddressesBeforeTheMovedNodeStarts` shows what is left.

## Cost

A response may lack `Twinstep-Nodes`. During a move, `token refresh` needs a node that has the new files. It used to print a token with the retired address.

## Attempt to break it

An independent tester read the change and each reader of the header, in the Go client, the worker and Python. All keep their lists if it is missing, and `token refresh` goes on to another node. The two tests behaved as stated in four runs each. No case of its own was run, and nothing was found.
