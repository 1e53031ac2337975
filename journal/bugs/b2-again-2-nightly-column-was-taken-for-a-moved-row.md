# A table in which no row had moved was refused

Ids: b2-again-2
State: fixed
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

The columns were `site,wind`. Tonight's wind at Oslo was last night's at Rome, and the chain stopped.

## Cause

Oslo's row was as close to Rome's old one as to its own, and a tie counted as a move.

## Fix

A tie is no move if some column has a value of its own in each row, and is as it was. A column whose values mostly differ only in their numbers does not count, since `row1`, `row2` stay in place when a script numbers the rows anew.

## Test

`TestARowThatKeepsItsSiteMayGetAValueThatAnotherHad`, in `cmd/twinstep`, failed without the fix.

## Cost

Sites that are known only by numbers are still refused on such a night, until the table has the column `name`.

## Attempt to break it

An independent tester: Its script was run again, and passes. Rows that are lettered by their place went on from each other's files (b2-last-4). Numbered ones were refused.
