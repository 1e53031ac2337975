# `exec --after` checks no rows after a `sweep --as-file`

Ids: b2-stages-1
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. Breaks docs/nights.md ("move a row of a table that has no column `name` ...: is refused"). Monday is `sweep '{site}' --as-file nml | submit --out`. The first row is deleted. With `exec --after`, Rome goes on from Oslo's restart, and exit is 0.

## Cause

`checkRowsOfBatch` (ensemble/rows.go) passes "" for the file. No word varies, so `then` is empty in batchrows.go, and `CheckPlaces` visits no row: not even the number of rows is compared.

## Fix

Files that came from no path and differ among the jobs count as their text.

## Test

`TestExecChecksTheRowsOfASweepThatGaveThemAsFiles`, in `cmd/twinstep`, failed without the change.

## Cost

They are read for each row.

## What else was tried or weighed

Nothing.
