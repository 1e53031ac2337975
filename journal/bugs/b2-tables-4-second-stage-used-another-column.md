# A stage that used another column went on from a neighbour

Ids: b2-tables-4
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

The spin-up used `{co2}` and the forecast `{wind}`. After a row was deleted, members ran with pairs that no row had.

## Cause

The memo had only the columns that the command used.

## Fix

It has every column, once for each row. A column that has gone is matched with a new one that has most of its values. See b2-tables-3.

## Test

`TestARowThatMayHaveMovedIsRefusedHoweverItIsSpelledOrUsed`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Values that pass between rows in an unused column now ask for the column `name` too. The memo grows by about 23 bytes for each unused cell.

## What else was tried or weighed

To refuse nights with no column in common would stop this chain even if the table were untouched.

## Attempt to break it

An independent tester: Its script passes. A second stage of sweep was refused with an untouched table, since a column had values like the rows' numbers (b2-stages-7).
