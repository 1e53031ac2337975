# `sendfile`, `copy_file_range` and `dlmopen` silently gave other results

Ids: clients2-9
State: fixed
Found by: an independent tester of the clients

## How it showed

A member that copied its restart file with one of those calls left an empty file. Two instances of a library from `dlmopen` shared their variables. `exec` exited 0.

## Cause

The jail said that Linux lacks those calls, and `statx` and `renameat2`, because libraries then use older ones. A program's own call has no such way out.
And each library has one place in the image, which it was given twice.

## Fix

All four calls are answered (`kernel/newer.go`). To exchange two names, or to `sendfile` to a pipe, fails the job by name. So does loading a library that is loaded already.

The tester also saw these once, with no script, and they are still as they were: a slash after a new name in `open` or `rename`, `O_EXCL` on a dangling link, `mmap` of a descriptor
that is open the wrong way, `SEEK_HOLE`, and in MPI a missing key of `MPI_Info_get`, `MPI_APPNUM` and the prefix `ufs:`.

## Test

Members 16, 17 and 18 of the script `as_in_linux`. Each differed from a native run without the fix, or was accepted. The tester's script passes.

## Cost

The states of every program with shared libraries differ.

## Attempt to break it

Not yet made.
