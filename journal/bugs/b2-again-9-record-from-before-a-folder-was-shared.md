# A colleague's `job --out` failed in a folder that was shared later

Ids: b2-again-9
State: fixed
Found by: an independent test of the fixes to chains, inputs and downloads, on 39b84d5f

## How it showed

"open shared/.twinstep-outputs: permission denied", and exit 1. The files were saved with no record.

## Cause

Only the record's owner can widen its mode. `results --out` replaces the record when it locks the folder, but `job --out` only appended.

## Fix

Whoever may not append takes the folder's lock, and replaces the record with a copy that is shared as the folder is.

## Test

`TestColleaguesAddToARecordFromBeforeItsFolderWasShared`, in `internal/storage/saved`, failed before the fix. The tester's script passes.

## Cost

It waits up to 10 s for the lock. A record that a sticky folder protects, that the colleague cannot read, or that has no whole line is not replaced: the error says to ask its owner.
By reading, a line that the owner's `job --out` adds during the replacement can be lost, as it can when `results --out` tidies the record.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
