# `submit` ran a job whose cell was `#N/A`

Ids: b2-tables-6
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

The model read 0, with exit 0.

## Cause

Only tables of parameters were checked for such cells.

## Fix

A batch in a table has the same check. An empty cell still means that a field is left out.

## Test

`TestABatchInATableMayNotHoldASpreadsheetsError`, in `internal/storage/batchfile`, failed without the fix. The tester's script passes.

## Cost

Such a text can be given only in JSON.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
