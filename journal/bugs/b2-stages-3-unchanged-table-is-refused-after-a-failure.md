# An unchanged table is refused two nights after its last member has failed

Ids: b2-stages-3
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Other (a sound chain stops), and a regression. No row has moved, changed, come or gone. The same sweep. Tuesday leaves out the failed last row, and Wednesday says "the row of member 1 has changed since tue". If a middle row fails, all is well.

## Cause

`lastPlace` (batchfile/rows.go) takes the batch's last job for the table's length, so `isResized` is true, and no column is paired (stages-2).

## Fix

A batch that may lack its last rows counts as grown only if an old value has moved beyond them.

## Test

`TestATableHasNotGrownBecauseItsLastRowWasLeftOut`, in `cmd/twinstep`, failed without the change.

## Cost

After such a batch, a longer table whose used values are all new goes by its places.

## What else was tried or weighed

Nothing.
