# The rows of a sweep that was written ahead were never checked

Ids: b2-lab-8c
State: fixed
Found by: the work on b2-tables-3

## How it showed

A sweep was written with no token, or before the earlier batch existed. A row had moved, and its member went on from a neighbour's restart, with exit 0.

## Cause

Only `sweep` had the table, and only `submit` could see the earlier batch.

## Fix

Such a sweep gives each line the digests of its row's cells, in the field `row`. `submit` then makes the same check. The digests go to no node.

## Test

`TestTheRowsOfASweepThatIsWrittenAheadAreCheckedWhenItIsSubmitted`, in `cmd/twinstep`, grew from a test that was expected to fail.

## Cost

An earlier release refuses that field. The submission makes a request for each row.

## What else was tried or weighed

To check every file whose jobs are called 1, 2, 3 needs no field, but would refuse files that come from no table. Files that an earlier release has written are still not checked.

## Attempt to break it

An independent tester: Submitted sweeps that were written ahead, with a date in the arguments, again after the earlier batch was dropped, and again without the field row. Each found or made its batch; a moved row was not tried.
