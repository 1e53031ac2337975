# The results of a node's own worker were never recalled

Ids: b2-recalls-9
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

One bit flipped on a machine and on the node that replayed its job. The node's worker was later convicted. `wait` still exited 0, and `audit --worker` found nothing.

## Cause

A result was listed for its worker and its party together, or not at all. The referee is no party.

## Fix

A worker's list is always kept. An upgrade lists the earlier results of the nodes' workers.

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a node's worker is convicted". The tester's script passes. `TestAnUpgradeFindsWhoTookTheStepsOfEarlierResults` fails without the conversion.

## Cost

The conviction of a node's worker now costs a run of each of its results. Those that need a replay wait for another trusted worker, or for its reinstatement.

## Attempt to break it

An independent tester: Its script passes. After an upgrade from 88c8937c the report asks for an audit of the convicted node's result, but nothing recalls it, and `wait` exits 0 (b2-takers-2).
