# No alarm followed an output that `job --out` had saved

Ids: b2-downloads-7
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

`job mon a --out n1/a`, then an alarm. An `exec` went on from that folder and exited 0.

## Cause

Only the download of a batch wrote the record.

## Fix

`job --out` and `SaveOutput` record an accepted executable's folder too, with the job's name if the folder has another. Such a renamed folder has an origin, but is no member for `--after`, which could otherwise go on from a neighbour's files.

## Test

`TestAnAlarmFollowsAnOutputThatWasSavedAloneOrInAnIncompleteFolder` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

`.twinstep-outputs` appears beside the folder. No alarm follows the files of a `--leg` or of a failed job, or a folder whose command was killed before it could record it.

## Attempt to break it

An independent tester: Its script was run again, and passes. Saving to odd names, and using such outputs after editing them, worked as at 88c8937c. The new record can stop a colleague's job --out (b2-again-9).
