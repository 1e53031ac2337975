# After a row was deleted, members went on from their neighbours' restarts

Ids: b2-lab-8
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

In a table with no column `name`, kappa 0.2 continued the state of kappa 0.1.

## Cause

Such members are named by their places, and `--after` joined them by name alone.

## Fix

The memo keeps a digest of each cell that was used. `--after` refuses a row that had another place, and asks for a column `name`. A column whose values are all new, such as a date, is left out of that. The first attempt took the place itself for one of the cells, so the tester's script still failed.

## Test

`TestNoMemberGoesOnFromANeighboursOrAFailedJobsFiles`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A lab that gives one row another's values on purpose must add the column. For `sweep --table --after`, see b2-tables-3.

## Attempt to break it

An independent tester: A deleted row is refused, also after a night of 88c8937c. It passes if the moved row has an edited cell, or if an argument has changed since such an old night (b2-chains-4).

An independent tester: Its script meets the refusal. Rows still shift in b2-stages-1, b2-stages-2 and b2-stages-4. An unchanged table that the last release had run went on for two nights.
