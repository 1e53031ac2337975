# After old history was deleted, a finished night ran again in full

Ids: b2-again-6
State: fixed in part
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

The lab deleted night 1's history, and repeated night 3's command. That moved the outputs aside and submitted every member.

## Cause

The removal changed the members' starts, which are part of the command's identity.

## Fix

The memo keeps the names that were gone when the night was submitted. If another has gone since, the repeat is refused before anything runs or moves, and says how to carry on or to run again.

No work is lost now, but the repeat exits 2 where it should exit 0, and an interrupted night cannot carry on without the file. To keep the outputs in silence was rejected, without being built: a job reports only the names that it has missed, so history looks like a `STOP` that made it skip its work, and that stale output would pass with exit 0. A whole fix needs jobs to report the older names that they have found.

## Test

`TestTidyingAnOlderNightReplacesNoOutputOfAFinishedOne`, in `cmd/twinstep`, failed without the fix.

## Cost

A lab that removes an older `STOP` so as to run a night again must also move that night's folder away.

## Attempt to break it

An independent tester: Its script now meets the stated refusal, and exits 2. Deleting the rest of a tidied night still runs a finished one again (b2-last-2).
