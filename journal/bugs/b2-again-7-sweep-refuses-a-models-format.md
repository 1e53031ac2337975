# `sweep --table` refused `--arg 'out_{step:04d}.nc'`

Ids: b2-again-7
State: fixed
Found by: an independent attempt to break the second fixes of nights, inputs and downloads, on 39b84d5f

## How it showed

No column was called `step`.

## Cause

The fix of b2-inputs-5 refused any formatted name.

## Fix

It refuses one only if it is a column's.

## Test

`sweep_flags.txtar` in `cmd/twinstep` failed first.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. Of seven other arguments, {kappa:.2f} and { kappa } were refused. {kappa!r} and {Kappa:.2f} pass as plain text, though the column is kappa.
