# After a rehearsal, the real token's commands went to the rehearsal

Ids: operator2-2
State: fixed
Found by: an independent tester of the operator's procedures, on ace4183

## How it showed

The operator restored a lone node's backup at other addresses, and grew that to three. With the real token, `submit` and `backup` then exited 0 without touching the real cluster.

## Cause

The command line replaced a token's addresses with any longer list that it remembered for the same pin. A restored copy has the same pin.

## Fix

It remembers a list for each pin *and* each list of addresses that a token came with. The one file of earlier versions is still read, if it shares an address with the token.

## Test

`TestTheAddressesOfARehearsalDoNotReplaceThoseOfTheRealToken` fails without the fix. The tester's script prints `the real cluster has the batch`.

## Cost

Two tokens of one user that list different addresses no longer learn from each other.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which passed. A cluster of three was also rehearsed at three other addresses, and one user wrote to both in turn. Each write
reached its own cluster, and the real one started again. Nothing was found. `cluster nodes` changes one address at a time, so such a rehearsal takes three calls of it.
