# The output of a job called `.twinstep-lock` was saved and then deleted

Ids: clients3-19

State: fixed

Found by: an independent tester of the clients, on 00d50eb

## How it showed

`submit --out` said that it had saved the output, and exited 0. There was no such file.

## Cause

The lock of the folder has that name, and is removed at the end.

## Fix

A job's name may not begin with `.twinstep-`, in any case.

## Test

`TestAJobNameIsOneSafePathElementEverywhere` has two more names, and fails without the fix. The tester's script now passes.

## Cost

Such names are refused.

## Attempt to break it

An independent tester, on f83be944, reran the script, which passes. `.TwinStep-exec` was refused too, and so was a member `.twinstep-lock` of `exec`. The outputs of `.partial-x`, `.stale-y` and `.twinstep` were saved and kept. Nothing was found.
