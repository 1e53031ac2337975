# A member ran with its neighbouring column's value

Ids: b2-outside-4
State: fixed
Found by: an independent test of what the code assumes of outside formats, on 88c8937c

## How it showed

An unquoted comma moved the cells of a row whose last cell was empty. `exec` exited 0.

## Cause

An extra cell was refused only if it was filled.

## Fix

A row that is longer than the first is refused, with its line.

## Test

`TestNoMemberGetsTheCellOfAnotherColumnOrRow` in `internal/storage/batchfile` failed first.

## Cost

A file with a separator at the end of each row but the first is refused too. It cannot be told from one in which each row has moved. Spreadsheets pad the first row as well.

## Attempt to break it

An independent tester: The original script passes. Of 44 rewritings of a table, as spreadsheets and people save them, none moved a cell; a row of totals becomes a member.
