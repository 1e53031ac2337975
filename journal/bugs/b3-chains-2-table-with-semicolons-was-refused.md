# A table with semicolons was refused

Ids: b3-chains-2
State: fixed
Found by: an earlier study of how labs run ensembles

## How it showed

Excel saves CSV with semicolons in most of Europe. `sweep --table` refused such a file, though it had only whole numbers. So it did with tabs in a file named `.csv`.

## Cause

[Semicolons were refused](../tables-and-names.md) because they come with decimal commas.

## Fix

The first row says what parts the cells. Only a cell such as `1,5` or `1.500` is refused then, with its line.

## Test

`TestATableAsSpreadsheetsSaveItHasTheMembersOfACleanOne`, in `internal/storage/batchfile`, has three more files, which failed before.

## Cost

`1.500` is refused between semicolons even where it means one and a half.

## What else was tried or weighed

To turn decimal commas into points would change a cell that is a list, such as `1,5`.
