# A link that is kept without its target is a plain file in the next night

Ids: b2-folders-3
State: open
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

The model left `restart` as a link to `restart.N`, and went by that name. With `--keep restart`, night 2 found no link, began at day 1, and exited 0.

## Cause

The record leaves such a link out, because only its copy has the contents (`settleLinks` in `kernel/link.go`).

## Fix

None was built.

## Test

`TestKnownBugALinkThatIsKeptWithoutItsTargetIsAPlainFileInTheNextNight`, in `cmd/twinstep`, is expected to fail.

## Cost

None.

## What else was tried or weighed

On paper: keep the link in the record, and let the target inherit the copy's contents. That changes the jail, `--take` and the run outside together. To refuse would stop the many models that only read through the link.
