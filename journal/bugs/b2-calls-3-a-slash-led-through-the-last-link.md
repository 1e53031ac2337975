# `mv link/ x` and `rm -r link/` acted on the directory behind the link

Ids: b2-calls-3
State: fixed
Found by: an independent test of the jail, on 88c8937c; the random sequences found the other forms

## How it showed

Linux refuses both. The jail also made `name/` a named pipe or a hard link, made a directory through a dangling link, and opened a directory with `O_CREAT`. It ignored a slash at the end of a link's target.

## Cause

All calls resolved a path as `stat` does, and each then had its own few tests for a slash or a dot.

## Fix

The calls that make, remove and move names share `lastName` in `kernel/names.go`, which never follows a link. Each tests for errors in Linux's order. A rename by a path that ends in a dot gets EBUSY, in place of a failure.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 70, 79 and 95. `TestUsualCommandsGiveTheNativeAnswers` has the two commands.

## Cost

An `open` with `O_CREAT` resolves its path once more. That was not timed.

## What else was tried or weighed

The first version of `rename` looked both names up before it asked whether the job may write there. A reading showed that this would fail a job which is now refused quietly in a cache, so the old order is back.
