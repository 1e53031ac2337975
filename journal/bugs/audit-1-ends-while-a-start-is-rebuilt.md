# `audit` gave up while a lost input was being computed again

Ids: audit-1
State: fixed
Found by: [an independent check](../runs/promises-of-legs-and-ranks.md)

## How it showed

A state that a run in legs had kept was lost. `audit` exited 1 with "not replayed", though the cluster went on and confirmed every leg.

## Cause

A blocked audit counted as open only while a freed start was being computed again. A lost start is computed again too, and so is a lost output that a later night's job reads.

## Fix

`ledger.ReadRebuilding` follows every input that a job lacks, freed or lost, back to a job that is being run.

## Test

`TestAnAuditStaysOpenWhileALostStartIsComputedAgain` in `internal/coordinator/api` fails without the fix.

## Cost

None.
