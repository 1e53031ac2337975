# A job replaced its given file by way of a link's target, and then read the old one

Ids: break-client3-2
State: fixed
Found by: an independent tester of the last fixes to the lab's commands, on 68ac7950

## How it showed

The lab had `case -> pacific`, and gave `case/nml`. The model wrote `tmp`, renamed it to `pacific/nml`, and read `case/nml`. It got the given file, where at home it gets the new one, and `exec` exited 0.

## Cause

The fix of break-client2-4 checks each part of a path that is followed. `rename`, `unlink` and `lstat` do not follow the last.

## Fix

Those calls check the last part too (`checkLastTwins`), so the job fails by name.

## Test

Two cases of the script `behind_a_link`, with `rename` and `remove`. The first exited 0 without the fix.

## Cost

That of break-client2-4, for those calls too.

## Attempt to break it

An independent tester, on 7f5ba05d. These failed by name: renaming onto the file, renaming it or the link's target away, and replacing, writing or removing it in a member that the trial had not run.
`realpath`, `lstat`, `rename` and `remove` of other files under both names still ran, with the answers that Linux gives. Nothing new was found.
