# A job could not copy an included folder of outputs

Ids: b2-again-4
State: fixed
Found by: an independent test of the fixes to chains, inputs and downloads, on 39b84d5f

## How it showed

With `--include exp2`, a job's `cp -r exp2 work` failed on `exp2/.twinstep-outputs`.

## Cause

The fix of b2-downloads-12 kept twinstep's own files at home, but left their names in the listing.

## Fix

They are left out of a listing that only `--include` has asked for, as with `--file`. A name comes back if a later trial meets it, or the lab includes it.
`exec` still compares the whole listing, or each repeat would take those names for new.

## Test

`TestAJobCanCopyAnIncludedFolderOfOutputs`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A job that opens the record by its name is told that there is none. Two such copies still fail, and name the path to include:
of a directory that the trial has listed, since jobs must see what it saw; and of one outside the folder that has a `.stale-*`, since a job that named a file in that would be told that it is missing.

## Attempt to break it

An independent tester: Its script was run again, and passes. So did tar and find over an included folder, through exec.
