# `sweep --table` passed a mistyped column in `--arg` as text

Ids: b2-inputs-5
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

`--arg '{Kappa}'` exited 0, where 88c8937c refused it.

## Cause

The fix of b2-lab-11 looked only for known names.

## Fix

Beside a table, any name or near miss in a flag is refused.

## Test

`sweep_flags.txtar` in `cmd/twinstep` failed first.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. Of six other arguments with braces, three that 88c8937c took are refused (b2-again-7).
