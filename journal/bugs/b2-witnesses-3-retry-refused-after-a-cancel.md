# A retry was refused after a cancel, while a liar's witness ran

Ids: b2-witnesses-3
State: fixed
Found by: an independent attempt to break the naming of liars, on 972b1e0e

## How it showed

One job of two was accepted past a silent liar. The lab cancelled the batch while the witness ran, and retried the other job. `retry` said to wait for the batch or cancel it first.

## Cause

`retry` waited for every open recall. [The search for a witness](../owed-opponents.md) counts as one, and a cancel no longer ends it.

## Fix

`retry` does not wait for a recall that is only that search.

## Test

`TestTheSearchForAWitnessDoesNotHoldUpARetry` failed first, with the old rule moved into `ReadRechecking`. The script that first showed the bug passes.

## Cost

If the witness later raises an alarm, that job needs another retry, as after any later audit.

## What else was tried or weighed

To let a cancel end the search would spare the liar again. `drop` still waits for the witness, as it does for a dispute.
