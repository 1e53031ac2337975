# Rows that were lettered by their place went on from each other's restarts

Ids: b2-last-4
State: fixed
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed

The columns were `panel,site`, with the panels a, b, c. Tonight's sites were in another order, and Lima went on from Oslo's files, with exit 0.

## Cause

`exec` guessed which column names the rows, and which old row was closest to each new one.

## Fix

One rule replaces both guesses: in a table with no column `name`, no row may get a value from another row that has changed too.

## Test

`TestNoRowOfATableWithoutNamesTakesAValueFromAnotherThatHasChanged`, in `cmd/twinstep`, failed without the fix. The tester's script meets the refusal.

## Cost

More tables need the column `name`, among them that of b2-again-2, in which no row has moved. The refusal says what to add.

## What else was tried or weighed

Two more exceptions were weighed. To refuse only a column that is permuted misses a table that loses its first row and gains a last. To let only numbers pass between rows misses `a,0.1 b,0.2` becoming `a,0.2 b,0.3`, which has just the shape of `oslo,5 rome,7` becoming `oslo,7 rome,9`. To refuse only ties misses a table with two columns that go by the place.

## Attempt to break it

An independent tester: Its script meets the refusal. Sorted rows still pass in sweep if the cell shares a word with the date (b2-stages-2).
