# `--hide` with `{site}`, `**` or `[!0]` sent the files

Ids: b2-inputs-2
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

Each exited 0. The last hid the one file that was meant to go.

## Cause

Go's globs have none of these forms.

## Fix

`[!` is read as a shell reads it, and `**` is refused. Any other form that is not understood names nothing, and so is refused.

## Test

`private.txtar` in `cmd/twinstep` has the case, and failed first.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
