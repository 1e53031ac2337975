# An input that the lab may not read looked missing

Ids: b2-images-1
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

A colleague's `forcing` had the mode 600. At home `[ -f forcing ]` was true and `cat` failed. With `exec` the test was false, the members ran on their defaults, and it exited 0.

## Cause

Such a file was recorded as a path that may not be looked at, so even `stat` failed. The comparison left it out of its copy of the folder.

## Fix

It is a file with the mark `Unreadable`, which `open` and `access` obey. The comparison has a file of its size with the mode 0. Its other copies now have their real modes too.

## Test

`TestAnInputThatTheLabMayNotReadDoesNotLookMissing` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

Workers learn the size and time of such a file, if the trial has asked. A program's record has a new field.

## Attempt to break it

An independent tester: As an ordinary user, over two nights, another user's file of mode 600 existed and was not readable. Nothing was found.
