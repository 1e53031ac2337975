# A token that was made after a growth listed only the old node

Ids: operator3-17
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

An operator's first command after a growth was `owner add`. With node 1 down, that token's worker could not join. It showed in 2 runs of 2.

## Cause

The client copied the addresses of the caller's own token.

## Fix

It takes those of the node's answer, if the caller's token has any of them. One that has none goes through a tunnel, and is copied as before.

## Test

`TestATokenThatIsMadeAfterAGrowthListsEveryNode` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. They tried nothing else.
