# A receipt silently lacks the files of an output whose only copy is damaged

Ids: b2-copies-4
State: open
Found by: an independent attempt to break the fixes of restores and damaged copies, on 4de5de28

## How it showed

The only copy of an output was cut short. `receipt` exited 0, and `verify` then refused the true file that the lab had saved.

## Cause

By reading, a receipt leaves out the list of files of an output that is lost, and a damaged last copy counts as lost.

## Fix

None was built.

## Test

`check/bugs/open/copies/4-receipt-silently-lacks-a-listing.sh` is expected to fail.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
