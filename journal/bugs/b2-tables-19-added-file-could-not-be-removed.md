# A file that the lab had added to a saved folder could not be removed

Ids: b2-tables-19
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

Every later night found the flag `NUDGE`.

## Cause

A file that the job had not written counted as put away.

## Fix

Only a whole folder can be put away.

## Test

`TestTheLabCanTakeBackWhatItHasAddedOrRemovedInASavedFolder`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. A flag that was removed two nights later was gone, and one that was put back was found.
