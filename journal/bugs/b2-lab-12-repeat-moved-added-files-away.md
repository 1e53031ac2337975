# A repeated `exec` moved the lab's own files out of a member's folder

Ids: b2-lab-12
State: fixed
Found by: an independent test of a lab's week with `exec`, on 88c8937c

## How it showed

The lab compressed one output and kept notes beside it. The repeat moved both into `.stale-*`.

## Cause

A folder that lacked a file was moved aside whole.

## Fix

If the output is the one that was saved there before, every name that it lacks is moved back. A crash in between leaves them in `.stale-*`.

## Test

`TestARepeatedExecLeavesTheLabsFilesBesideAnOutputThatItFetchesAgain` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: A compressed file, a directory and a dangling link all stayed beside the output. But the repeat also brings back the files of another batch that was saved there (b2-downloads-3).
