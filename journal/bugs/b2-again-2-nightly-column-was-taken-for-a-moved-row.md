# A table in which no row had moved was refused

Ids: b2-again-2
State: disputed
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

## Why the fix was undone

It caused b2-last-4, a wrong result. `oslo,5 rome,7` becoming `oslo,7 rome,9` cannot be told from `a,5 b,7` becoming `a,7 b,9`, where the member with 7 has moved up. Only the lab knows which column names a member. So such a table is refused again, until it has the column `name`. The test is now `TestNoRowOfATableWithoutNamesTakesAValueFromAnotherThatHasChanged`.

An independent tester: The dispute holds: its table and that of b2-last-4 differ only in their labels, so no rule can pass one and refuse the other. The refusal is loud, documented and has a cure.
