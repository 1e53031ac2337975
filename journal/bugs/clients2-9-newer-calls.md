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

All four calls are answered (`kernel/fileio.go`, `stat.go` and `paths.go`). To exchange two names, or to `sendfile` to a pipe, fails the job by name. So does loading a library that is loaded already.

The tester also saw these once, with no script. Each was reproduced, and now gets the real answer:

- a slash after a new name in `open` or `rename`, `rmdir("d/.")`, and `O_EXCL` on a dangling link;
- `mmap` of a descriptor that is open the wrong way, `SEEK_HOLE` and `SEEK_DATA`, and a copy to a file that is open for appending;
- in MPI, a missing key of `MPI_Info_get`, `MPI_APPNUM`, and MPICH's prefix `ufs:` and count of a pair's elements.

These fail the job by name: to rename a directory onto a file that stayed at home, and such a prefix with Open MPI.

A clock that does not exist gave a time, because clocks are read by code inside the program. That code now reads only the clocks 0 to 9, and makes a system call for any other.
`clock_gettime`, `clock_getres` and `clock_nanosleep` then refuse as Linux does.

## What is left

- A linked folder in which a job is given a file is a directory. If it were a link, `realpath` would lead past the given file to the lab's own.
  That was built and run. `lstat` then said "link", but a model that opens `realpath("input/nml")`, and is right today, failed with `which the lab's link makes the same as "input/nml"`. It was undone.
  To fail at `lstat` or `readlink` would turn the same model away, since `realpath` calls those.

  A second attempt also sent each path below the link's target back to the job's directory. `islink` was then right, and so were reading, writing and removing by way of `realpath`.
  But a member that copies the folder if it is no link, and otherwise makes a new link, is right today, and failed: the jail does not answer `symlink`.
  `scandir` still said "directory", and `unlink` of the link failed with `EISDIR`. It was undone. So `os.walk` still goes into such a folder, which it does not at home.

  **The third attempt was kept** (1204e797). `lstat`, `readlink` and listings show the lab's link, unless the job was given a directory under the link's own name. To remove or rename it fails by name.
  If the link leads out of the folder, the job finds, writes and lists its own files by way of the target too, so `realpath` works as at home.
  If it leads elsewhere in the folder, a model that opens `realpath("case/nml")` now fails by name, and the reason says to give the file under the target's name. To redirect that too would let one name in a receipt stand for another file.
  To refuse every `--file` beneath a link was not built: a lab whose inputs lie on another disk would have had no name to give them under. The script `still_a_link` compares with a native run, and replaces the test below.

Two differences in MPI's files were each seen once. [clients4-8](clients4-8-mpi-extents-and-positions.md) fixes one, and shows that the other is in bytes that are undefined.

A direct `fallocate` is refused as on a file system that lacks it, which is an answer that Linux gives.

## Test

Members 16, 17 and 18 of the script `as_in_linux`. Each differed from a native run without the fix, or was accepted. The tester's script passes.

Member 19 has the rare calls, and differed in each of them. So did `TestItAnswersAsTheRealLibrariesDo` in those of MPI, and `TestADirectoryCannotTakeThePlaceOfAFileThatStayedAtHome` failed.
`TestAProgramHasOnlyTheClocksOfLinux` failed without its fix, and `TestAClockThatDoesNotExistIsRefused` was expected to fail until then. `TestKnownBugALinkedFolderWithAGivenFileIsNoLink` is expected to fail.

## Cost

The states of every program with shared libraries differ. To read `CLOCK_TAI`, or a clock that is named by a thread's or a process's ID, now stops the process.

## Attempt to break it

An independent tester, on e68189ea, reran the script, which passes. Copies in C, C++, Rust, Go and Python were as at home, and so were `statx`, `renameat2` and a repeated `dlopen`. Five copies that Linux refuses were
carried out ([break-jail2-4](break-jail2-4-copies-and-pages.md)). Python's `socket.sendfile` ran at ace4183, and now fails by name ([break-jail2-5](break-jail2-5-what-a-trial-left.md)).

Another independent tester reran that script, which passes. The later answers to rare calls and to those of MPI were only read, on 52313435, and nothing was found.

The fix of the clocks: an independent tester, on 6586a969, read `CLOCK_TAI`, a process's and a thread's clock and one that does not exist, in loops that the ends of steps cut, and looked at `%rcx` and `%r11` after the call.
Each step gave the same state from a saved one and in the checking translation ([break-jail2-5](break-jail2-5-what-a-trial-left.md#attempt-to-break-it)). Python's `clock_getres` and thread clocks ran as with 00d50ebd. Nothing was found.
