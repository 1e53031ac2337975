# A file that the lab had removed from an older night's folder was still there

Ids: b2-chains-5
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

Night 1 left `STOP`, and the lab removed it after night 2. Night 3 still found it, skipped its work and exited 0. A `chmod +x` there was ignored too. Both came with the fix that kept older nights' files.

## Cause

The record's line was kept whether or not its file was there.

## Fix

If that member's folder still has other files, the line is dropped, with the directories that went with it. If the whole folder has gone, a read is refused as before. The memo notes which saved files were executable, since the record alone cannot tell the lab's `chmod` from a later job's.

## Test

`TestAJobFindsWhatTheLabHasDoneInAnOlderNightsFolder`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One more `stat` for each inherited file. Only a change of the executable bit is noticed.

## Attempt to break it

An independent tester: Its script was run again, and passes. Tidying an older night runs a finished one again (b2-again-6), and can change its output (b2-again-12). A chain begun by 88c8937c went on rightly, also with its first folder moved away.
