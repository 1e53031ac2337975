# A job of a batch file was refused for a file that replaced nothing

Ids: break-client2-2
State: fixed
Found by: an independent tester of the fixes to the lab's commands, on 8c6bdd8

## How it showed

A Python model calls `os.path.exists` on `grid` and on its forcing. The trial of `program add` read `f_a`. A job that was given the lab's own `f_b`, at that path, failed, and `submit` exited 3.
**ace4183 ran it, so the fix of times-1 brought it.**

## Cause

The program had no entry for `f_b`, so the given file counted as replacing it, and was older than `grid`.

## Fix

`program add` keeps a checksum of the path, size and time of each file below the folder that has no entry, up to 65,536. A given file that matches is the lab's own. One that the lab has changed since still counts as replacing.

## Test

The last case of the script `times_beyond_doubt`. The Python job now exits 0.

## Cost

`program add` asks for the time of each of those files, and a program grows by up to 700 kB more.

## Attempt to break it

An independent tester, on 68ac7950, submitted three jobs to a cluster. The lab's own file was accepted, and another file in its place was refused by name. One with the same size and time passed for the lab's:
[break-client3-4](break-client3-4-same-size-and-time.md).
