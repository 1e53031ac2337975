# Tables-1 remains if the members come from a pattern

Ids: b2-stages-13
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. The promises of tables-1. `--take 'restart_{name}.in=restart.out' -- ./run.sh '{1..2}'` starts every member cold, with exit 0. With a table it is right.

## Cause

With no table, `expand` (ensemble/exec.go) leaves `{name}` as text, and nothing checks a taken name for braces that are left.

## Fix

With no table, a name in braces that is left in `--take` is refused, with the cure.

## Test

`TestATakenNameMustNotHaveAColumnWithoutATable`, in `cmd/twinstep`, failed without the change.

## Cost

A file with such a name needs `--literal`.

## What else was tried or weighed

Nothing.
