# A consumed file that the lab staged again with `cp -p` was hidden

Ids: b2-chains-2
State: fixed
Found by: an independent test of the fixes for chains of nights and images, on 3742f441

## How it showed

Each night the lab ran `cp -p ../tides .`, and the job removed the file. Night 2 lacked it, and exited 0. The fix that made removals last had brought this in.

## Cause

Only the modification time said whether a file was new.

## Fix

`exec` refuses a removed file whose ctime alone is later than last night's start, and says to `touch` it, give it with `--file`, or move it away. We did not count it as new: `chmod -R` or a backup by hard links would then bring back a spent restart, silently.

The random test of nights now also stages files again, moves prepared ones in, writes in removed directories and removes files of older nights. Of 16 such seeds, 8 failed before these fixes and 2 after their first version. If the lab's new file had the contents of a member's own, the job got the member's time. It now gets the time and mode of the lab's.

## Test

`TestARemovedFileThatIsStagedAgainWithItsTimeIsNotHidden`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A lab that stages one unchanged file every night must add `--file` or drop `-p`. After `chmod -R`, or a copy of its folder, it must move away the files that its jobs have removed.

## Attempt to break it

An independent tester: Its script was run again, and passes. A chmod of the folder also brings the refusal, as the manual says.
