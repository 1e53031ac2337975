# `Client.map` ran a member with `nan` for an empty cell

Ids: b2-lab-9
State: fixed
Found by: an independent test of a lab's week with `exec`, on 88c8937c

## How it showed

pandas makes NaN of an empty cell. `map` passed that to the model, though the same table as a file was refused.

## Cause

Only `None` counted as missing.

## Fix

NaN, `NA`, `NaT` and masked values are written as empty cells, so the one rule for files applies. In a file, R's `NA` is refused in a column that has numbers.

## Test

`test_a_command_is_mapped_over_a_table_and_a_new_row_runs_one_job` in `python/tests` has the NaN. `TestNoMemberGetsTheCellOfAnotherColumnOrRow` in `internal/storage/batchfile` failed first.

## Cost

A model that wants NaN must be given the text `"nan"`.

## What else was tried or weighed

To refuse every `NA` would turn away a column of basins with the North Atlantic in it.

## Attempt to break it

An independent tester: The original script passes. A Decimal NaN is refused, NaN in an unused column does no harm, and the string "nan" passes as text.
