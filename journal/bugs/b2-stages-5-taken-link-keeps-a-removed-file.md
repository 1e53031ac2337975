# `--take INPUT=current` still has a file that the lab removed where that link leads

Ids: b2-stages-5
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. Breaks docs/nights.md ("change only one end of a saved link: is refused if that would be lost"). It lies between tables-21 and tables-22. `current -> run1`, and `rm mon/job/run1/STOP`. Tuesday finds `INPUT/STOP`, does nothing, and exits 0.

## Cause

`refuseStaleCopy` (ensemble/start.go) skips a name whose other end is not held, without asking whether the output had it.

## Fix

A taken copy is refused if its target was saved and has gone.

## Test

`TestATakenLinkDoesNotKeepAFileThatWasRemovedWhereItLeads`, in `cmd/twinstep`, failed without the change.

## Cost

None.

## What else was tried or weighed

Nothing.
