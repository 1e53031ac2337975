# A repeated `exec` mixed another batch's files into its outputs

Ids: b2-downloads-3
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

`submit --out runs` replaced the members of an `exec`. The repeat exited 0, and `runs/1` had the files of both.

## Cause

The fix of b2-lab-12 compared the new output with the memo. It never looked at what it had moved aside, and took all of that for the lab's.

## Fix

Files come back only if the folder's record, read before the download, names no other output, and if what remains of the output's own files is unchanged.

## Test

`TestARepeatedExecBringsBackNoFileOfAnotherBatch` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

If the lab has edited a file of the output, or a download was interrupted, its added files stay in `.stale-*`, as on 88c8937c.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
