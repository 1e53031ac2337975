# `map(after=)` returned fewer folders than rows

Ids: b2-tables-15
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

`zip(rows, folders.values())` paired a row with its neighbour's folder.

## Cause

`exec` leaves out a member that has no output, and said so only on standard error.

## Fix

The memo lists those members. `map` raises `Incomplete` once the others have run, unless it is given `partial=True`, as `download` does.

## Test

`test_map_takes_any_collection_for_a_flag_and_leaves_out_no_row_in_silence`, in `python/tests`, failed without the fix. The tester's script passes.

## Cost

A program that goes on with the survivors adds `partial=True`.

## What else was tried or weighed

A warning would leave the pairs wrong.

## Attempt to break it

An independent tester: Its script meets the exception. Dropping the left-out row and calling again returned the others, and adding such a row to a finished night raised Incomplete.
