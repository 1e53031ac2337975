# Each try of a replay that did not fit threw away a lab's upload

Ids: b2-inputs-10
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

An upload of 40 MB moved 131 MB.

## Cause

The replay asked for room as a party that holds nothing, so everybody held more.

## Fix

Temporary files push out only cached copies and stale uploads.

## Test

`TestATemporaryFileThatDoesNotFitPushesNoUploadOut` in `internal/storage/blob` failed first.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
