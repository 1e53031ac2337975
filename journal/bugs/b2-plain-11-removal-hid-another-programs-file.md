# A job that removed a file which it was given hid a later program's own file of that name

Ids: b2-plain-11
State: fixed
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

A model got `config` from `sweep --as-file`, and renamed it. Another program had its own `config`, and was given that output. It found none, took its defaults, and exited 0.

## Cause

The lab had no such file, so the removal had no time, and that stands for any file of the lab's.

## Fix

If the lab lacks the file, the removal gets a time that no file has. `exec` decides as before, from the lab's folder.
A removal also has the size of the lab's file, so one that is made again with its old time and another size is not hidden.
With the same time and size it still was, in a sweep.

That was closed later: `submit` tells the jobs which files have other digests, and a removal gives way to those. See [edits between nights](../edits-between-nights.md).

## Test

`TestTheRemovalOfAGivenFileHidesNoFileOfALaterProgram` and `TestASweepHasARemovedFileThatIsBackWithItsTimeAndAnotherSize` in `cmd/twinstep` failed first.

`TestASweepHasARemovedFileThatIsBackWithItsTimeAndSize`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

None.

## What else was tried or weighed

The first attempt missed the usual case, in which the trial was given a sample of the file. The kind `withdrawn` was weighed, but `exec` does not ask whether the lab has made such a file again.

A digest of the contents would close the rest for files that the program sends. A line of the record has no field for one, and that was not built.

## Attempt to break it

An independent tester: Its script passes. Removed a given file, and went on with the same program, a new one, and exec with and without a new file of the lab's. Nothing was wrong.

An independent tester: Its script passes. Removed and moved files and directories, one file of 70 MiB among them, stayed away over four and five nights of exec and sweep.
