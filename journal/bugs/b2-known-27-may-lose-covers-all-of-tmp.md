# `--may-lose` of one file covered all of `/tmp`

Ids: b2-known-27
State: fixed
Found by: an independent test of the known bugs, on 88c8937c

## How it showed

The lab allowed the loss of a lock file. The second member also left its result in `/tmp`. That was lost, and `exec` exited 0.

## Cause

The program said only whether its trial had left any data there.

## Fix

It lists the paths of `--may-lose`, and those of caches. The jail fails a job that leaves data elsewhere. A program that an earlier release has added keeps the old rule, so that its results can be replayed.

## Test

`TestLeaveToLoseOnePathInScratchCoversNoOther` in `internal/sandbox/jail/kernel` fails without the fix. The tester's script passes.

## Cost

If each member leaves a file with another name, `--may-lose` must name their directory.

## Attempt to break it

An independent tester: With one lock file allowed, a second member left results at five other paths in /tmp and /dev/shm, some like the lock's name or a cache's. `exec` exited 2 each time. The original script passes.
