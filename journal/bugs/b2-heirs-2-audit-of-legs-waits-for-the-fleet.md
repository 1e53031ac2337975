# An audit of legs waited for workers that had left

Ids: b2-heirs-2
State: fixed
Found by: an independent test of heirs, finishes and legs, on 73c1dd27

## How it showed

Some legs had been replayed, and the fleet left. `audit` never ended, beside an idle trusted worker.

## Cause

A freed start is computed again by the leg before. That asked only for a party, and the referee stands in for no draw of a job that it has replayed.

## Fix

A replayed job whose output is lost or wanted is offered to trusted workers as well as to parties.

## Test

`TestATrustedWorkerAloneComputesAgainTheOutputOfALegThatItHasReplayed` in `internal/protocol/ledger` failed first. The original script passes.

## Cost

A trusted worker may compute such an output though a party could.

## What else was tried or weighed

Loosening `MayStandIn`. A stand-in only sets `NeedsReplay`, which the earlier replay already meets, so it would need new state.

## Attempt to break it

An independent tester: The original script passes. The audit also ended with a trusted share of 0.9, and the node killed two seconds after it was asked for.
