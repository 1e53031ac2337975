# A model that wrote beside its inputs read its own outputs, and rarer silent differences

Ids: clients-9
State: fixed
Found by: an independent tester of the clients

## How it showed

Each was in a member other than the first, and `exec` exited 0. A loop over `readdir` that wrote beside each input saw 9 stations for
2. A read beyond the end of a mapped file gave zeros, for SIGBUS. A change did not show through a hard link. `name/` was found for a
file. A rename did not change a file's ctime. A private read-only mapping did not show a later `pwrite`.

## Cause

The jail's kernel answered each of those otherwise than Linux.

## Fix

A directory that has given all its names stays at its end. Pages of a private mapping beyond the file's end fault. A change to a file
of which the job has read another name fails by name. A file is no folder.

Of those that the tester saw once in a survey, `O_NOFOLLOW` is heeded, and `O_RDONLY|O_TRUNC`, `MADV_REMOVE` and `MAP_32BIT` fail by
name (`TestRareFlagsAreHeededOrFailTheJob`).

**The second fix** has the rest, which was left at first for want of time. A rename, a `chmod` or a new time changes the ctime of a job's file, which the folder stores.
A page of a private mapping follows its file until it differs from it. `MADV_DONTNEED` keeps shared memory, `MAP_FIXED_NOREPLACE` is heeded, and a named pipe has its type.
A limit that `setrlimit` sets is read back, and to pass one on time, memory, open files or a file's size fails the job by name.

A private page to which the program has written only what it held already still follows the file. The ctime of a file that the job has not changed is [known-18](known-7-other-numbers-than-at-home.md).

## Test

`TestADirectoryThatHasBeenReadToItsEndGivesNoNewNames`, `TestPagesBeyondTheEndOfAMappedFileFault`,
`TestAChangeThatAHardLinkWouldShowFailsTheJob` and `TestAFileIsNoFolder`. Each failed without its fix. For the second fix there are `TestARenameChangesAFilesCtime`,
and members 4, 5, 6, 8, 9, 10 and 14 of the script `as_in_linux`. Each differed from a native run without it.

## Cost

Workers learn the inode of a file in the folder that has two names.

## Attempt to break it

An independent tester, on 9232a38, reran the reproduction, which still shows its two open members. The fault beyond a mapped file's end
brought [a new, rare bug](break-jail-4-rare-differences.md).

The second fix: an independent tester, on e68189ea, reran the reproduction, which passes, and compared members that use modes, limits and private mappings with native runs.
A private mapping missed a write through a shared one ([break-jail2-5](break-jail2-5-what-a-trial-left.md)). A reserve of `PROT_NONE` counts against `RLIMIT_DATA`, and fails the job by name.
