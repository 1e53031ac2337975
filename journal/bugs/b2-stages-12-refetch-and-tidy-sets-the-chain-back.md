# Tables-7 is back once the fetched file is deleted again

Ids: b2-stages-12
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. Breaks docs/nights.md ("with a time in the right order"). tables-7's entry admits this for an edit, but plain tidying does it too. The lab repeats Monday to get `history_1` back, and deletes that again. On Wednesday, `ls -t` picks Monday's restart: day 2 and not 3, with exit 0.

## Cause

`isAsSaved` (ensemble/lineage.go) needs the seal of the whole folder, and `DatesIn` gives none if any file is missing. The untouched restart then gets the time of the second download.

## Fix

In a folder that lacks a file, one whose ctime is not after the record of downloads keeps its recorded time.

## Test

`TestAnOlderNightThatIsFetchedAgainAndTidiedKeepsItsPlaceInTime`, in `cmd/twinstep`, failed without the change.

## Cost

A `touch` there is missed if another member is downloaded later.

## What else was tried or weighed

To compare ctimes within a second would depend on the load.
