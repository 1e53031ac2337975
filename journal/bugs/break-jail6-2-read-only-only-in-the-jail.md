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

Not yet made.
