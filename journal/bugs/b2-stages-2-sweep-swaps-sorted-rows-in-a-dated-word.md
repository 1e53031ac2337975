# `sweep --after` swaps sorted rows if the cell shares a word with the date

Ids: b2-stages-2
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. The same promise ("`sweep --after` checks that too"). `{site}_mon.nc`, then `{site}_tue.nc` with the table sorted. Lima goes on from Oslo's restart, with exit 0.

## Cause

`wordsOf` (batchrows.go) does not split at `_`, `/` or `.`, so no word is paired with a column. To strip the words' common prefix and suffix would find the cell.

## Fix

What all words have around a cell is taken off. A cell with spaces counts as one word.

## Test

`TestASweepFindsACellThatSharesAWordWithTheDate`, in `cmd/twinstep`, failed without the change.

## Cost

It is still a guess from the jobs, since the cluster keeps no table.

## What else was tried or weighed

To split at every `_` would shift the words of a cell that has one.
