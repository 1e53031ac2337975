# `--take` took a column's name as text

Ids: b2-tables-1
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

With `--take 'restart_{name}.in=restart.out'` every member started cold, with exit 0.

## Cause

`exec` wrote out the patterns of `--file`, and not those of `--take`.

## Fix

The two flags go through one expansion, and each member has its own takes.

## Test

`TestATakenNameMayHaveAMembersValue`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A taken name that really has a pattern's braces needs `--literal`.

## What else was tried or weighed

A refusal, as `sweep` has. The expansion was no longer.

## Attempt to break it

An independent tester: Its script passes. With members from a pattern and no table, {name} in --take is still text, and all start cold (b2-stages-13).
