# A reinstatement revived a convict's earlier root

Ids: b2-recalls-3
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

A machine committed a wrong root, was convicted in another job, and was reinstated before a checker with the same fault had ended. The wrong output was accepted, and `wait` exited 0.

## Cause

A conviction recalled only the results that were accepted by then. The new search showed the same with no reinstatement, for a worker that was refuted and got no verdict.

## Fix

A finding that recalls all of a worker's results raises its `sound_from`. A result that rests on an earlier attempt is recalled as it is accepted ([one rule](../who-took-the-steps.md)).

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a checker is convicted". The tester's script passes.

## Cost

One more run for each attempt that the worker held at that moment. A worker's record has a new field.

## What was not taken

The tester proposed `confirms_from`. That has no end for a worker with no verdict, so it would have recalled all that such a worker ever does.

## Attempt to break it

An independent tester: Its script passes. If the machine is refuted in a run that it has left, its earlier wrong root is still accepted, and passes until that other job closes (b2-takers-1). A result that this bug let through on 88c8937c is not recalled by the upgrade (b2-takers-2).
