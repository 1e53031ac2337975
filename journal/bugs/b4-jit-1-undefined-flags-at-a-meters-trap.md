# A jump to a meter's trap put undefined flags in a state

Ids: b4-jit-1
State: fixed
Found by: reading, while traps in generated code were added

## How it showed

It has not been seen in a job. A hostile program could run `imul` and jump straight to the trap of a meter. The step then ended with flags in which Intel and AMD differ, and the check passed. An honest worker with the other make than the referee's could have been convicted.

## Cause

A meter's stub sets all flags before its trap, and the check took that for granted.

## Fix

The check stops at a step that ends in a trap while a flag is undefined. No state changes.

## Test

`TestAJumpToAMetersTrapWithUndefinedFlagsStopsTheCheck`, in `internal/sandbox/jail/whole`.

## Cost

None.
