# A row that had moved and changed got its neighbour's restart

Ids: b2-chains-4
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

The lab deleted row 2 and halved the time step of row 3. Kappa 0.3 went on from kappa 0.2, with exit 0.

## Cause

Only a row that equalled another old row in every cell was refused.

## Fix

A changed row is also refused if the number of rows has changed, or if another old row, which is no longer in its place, has one of its new cells and is as close as its own. After a night of an earlier release only a shorter table can be told, and no test covers that.

## Test

`TestARowThatHasMovedAndChangedIsRefused`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

To add one row and edit another on one night needs the column `name`. A moved row that keeps none of its distinct values, in a table of the same length, still passes for an edit.

## Attempt to break it

An independent tester: Its script was run again, and passes. A table with fixed sites and a column that changes each night is refused (b2-again-2).
