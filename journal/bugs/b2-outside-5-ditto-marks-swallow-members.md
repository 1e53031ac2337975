# A `.tsv` of five rows gave three members

Ids: b2-outside-5
State: fixed
Found by: an independent test of what the code assumes of outside formats, on 88c8937c

## How it showed

Two cells of an unused column were ditto marks. Two members vanished, and one ran with another's value.

## Cause

The marks were read as the two ends of a quoted cell.

## Fix

A quoted cell is refused if it has the separators that its row or the next lines lack. Between commas that holds only for marks that stand alone, since a note may have commas and line breaks.

## Test

`TestNoMemberGetsTheCellOfAnotherColumnOrRow` in `internal/storage/batchfile` failed first. It showed the same mistake in a `.csv`, and with two marks in one row.

## Cost

A cell of a `.tsv` cannot have both a tab and a line break.

## Attempt to break it

An independent tester: The original script passes. None of 44 rewritings of a table lost a member in silence; no further ditto marks were tried.
