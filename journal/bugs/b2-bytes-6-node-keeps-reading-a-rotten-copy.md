# A node read its rotten copy again and again, and never noticed

Ids: b2-bytes-6
State: fixed
Found by: an independent test of stored bytes under disk faults, on 88c8937c

## How it showed

Two bytes of an output rotted on the only node. `receipt` said "a chunk is missing" each time, while `wait` exited 0. With a rotten index, so did the `submit` of a job that used the output.

## Cause

A node opens packs unchecked, since each chunk is checked as it is read. Only the referee had the copy hashed after a bad chunk.

## Fix

A spool remembers which blobs it has opened, and its reader gives it the error: `Spool.Report`. After a missing chunk the node hashes those copies, by the same code and within the same share of the cores as for a download.
Receipts, submissions and gatherings report, and read once more. The check of a program's software reports too.

## Test

`TestAListingForAReceiptReportsADamagedCopyAndReadsTheNext`, `TestASubmissionReportsADamagedCopyAndReadsTheNext` and `TestAGatheringReportsADamagedCopyBeforeItsSecondTry` fail without the fix.
`TestWhereverAPackIsDamagedItsReaderHasTheCopyReplaced` changes each byte of a pack's tail in turn, and makes a false report. The tester's script passes.

## Cost

A malformed pack is hashed up to twice more before its submission is refused. A receipt that finds the last copy rotten lacks the list of that output's files, as for any lost blob. A later receipt has it.
A rotten object in the bucket is called lost 30 s after the report, as before, and `wait` exits 0 meanwhile. Our own script missed that at first, and failed. Once it waited for the loss, the output was back after 37 s.

## What else was tried or weighed

The pack's reader could report by itself, so that no caller can forget. But a rotten index looks like a chunk that is in another pack, which is usual, so only the caller knows that a reading has failed.

## Attempt to break it

An independent tester: Its script passes. With nine kinds of damage on one and three nodes, the statement in the receipt never changed. But a receipt can lack the listing of a lost output, with no warning (b2-copies-4).
