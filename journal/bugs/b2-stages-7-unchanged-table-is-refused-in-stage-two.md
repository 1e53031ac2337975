# A second stage of `sweep` is refused though the table is untouched

Ids: b2-stages-7
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Other (a sound chain stops), and a regression. Stage 1 uses `{name} {co2}`, with the row's number as a seed. The table also has `wind` 2, 3, 4. Stage 2, `{co2} {wind}`, gets "the row of member 1 has changed since mon".

## Cause

`counterparts` (batchfile/rows.go) pairs the old word 1, 2, 3 with any column that has most of its values.

## Fix

A word that equals the place of its row is paired with no other column, if another tells the rows apart.

## Test

`TestARowsNumberIsNotTakenForAColumnOfSmallNumbers`, in `cmd/twinstep`, failed without the change.

## Cost

With no such column the table is still refused.

## What else was tried or weighed

To add the places as a column would pass a deletion among the seeds 1, 2, 3.
