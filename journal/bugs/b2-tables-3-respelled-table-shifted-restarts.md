# A table that a spreadsheet had saved shifted the restarts

Ids: b2-tables-3, b2-lab-8b
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

A row was deleted, and `2e-05` became `2.00E-05`. Each member went on from its neighbour's restart. `sweep --after` did that after any deletion.

## Cause

A column with none of last night's texts was skipped, as if it were a date. With no column left, nothing was checked. `sweep` had no check.

## Fix

`Cells.CheckPlaces` is the one rule for `exec`, `map` and `sweep`. Numbers count by their values. If rows have come or gone, each that stays must be told by its old values. `sweep` has no memo, so it asks the cluster for the earlier jobs, and takes each word that differs among them for a column. `exec` does the same after a night that `submit --out` has saved.

## Test

`TestARowThatMayHaveMovedIsRefusedHoweverItIsSpelledOrUsed`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

With a table that has no names, `sweep --after` makes one request for each row. That was not timed. A table of the same length whose values are all new still goes by its places, since nothing else can tell.

## What else was tried or weighed

To refuse every table without names would stop chains that are right. To keep the table in the cluster needs a new field in the batch file and in the ledger.

## Attempt to break it

An independent tester: Its script passes. Rows still shift after a sweep with --as-file, if a cell shares a word with the date, and on the first night after the upgrade (b2-stages-1, b2-stages-2, b2-stages-4). An unchanged table is refused after its last member has failed (b2-stages-3), and 20,000 rows take 17 s instead of 0.3 s (b2-stages-11).
