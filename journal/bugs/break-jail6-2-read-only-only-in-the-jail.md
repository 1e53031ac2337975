# A read-only directory was writable in the run outside the jail

Ids: break-jail6-2
State: fixed
Found by: an independent tester of the fix of clients3-23

## How it showed

An ordinary user's first member asked whether it may write to a read-only directory of its folder, or tried to. The jail said no, as Linux does. `exec` stopped with `the jail gives it other results than it gets outside`.
00d50ebd ran it, with the wrong answer.

## Cause

The run outside has a copy of the folder, in which every directory was writable. The test of [clients3-23](clients3-23-read-only-places.md) asked only in later members.

## Fix

The copy of such a directory is read-only during that run, unless the job is given a file in it.

## Test

The last case of the script `read_only`, which failed without the fix. The two commands that were refused now run.

## Cost

None.

## Attempt to break it

An independent tester read the change, and ran one `exec` as an ordinary user on a cluster at 6487a682. The model tried `access`, `mkdir` and `unlink` in a read-only directory, asked about it through a link and about a read-only one inside it,
and made a file in a writable one inside it. The jail, the run outside and a native run agreed. A directory in which a job is given a file was not tried. It was not broken.
