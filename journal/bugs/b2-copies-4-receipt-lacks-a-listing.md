# A receipt silently lacks the files of an output whose only copy is damaged

Ids: b2-copies-4
State: fixed
Found by: an independent attempt to break the fixes of restores and damaged copies, on 4de5de28

## How it showed

The only copy of an output was cut short. `receipt` exited 0, and `verify` then refused the true file that the lab had saved.

## Cause

By reading, a receipt leaves out the list of files of an output that is lost, and a damaged last copy counts as lost.

## Fix

The signed cover names the jobs whose output, input or program could not be listed. `receipt` still prints the receipt, but exits 1 and says what to do. Python warns, and so does `verify` when it refuses a file.

## Test

`TestAReceiptThatCannotListALostInputSaysSo` in `cmd/twinstep`. The tester's script, which cuts an output short, passes.

## Cost

`receipt` exits 1 for as long as an input stays lost.

## What else was tried or weighed

Refusing the receipt would leave none at all for a batch whose input is lost for good. Waiting for the output could take a whole run. A dropped file, or a list of over 32 MiB, is still left out with status 0, as the manual says.

## Attempt to break it

An independent tester: Reran the script, and fetched a receipt after a bit flipped in a bucket's object. Nothing broke.
