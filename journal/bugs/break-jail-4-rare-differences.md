# A mapped file that grows, and other rare differences from Linux

Ids: break-jail-4
State: fixed
Found by: an independent tester of the jail

## How it showed

The trial compared 48 members of four new programs, in C, C++ and Python, with native runs. Beside break-jail-2 and break-jail-3, these
differed.

- A private mapping of a file that grows afterwards crashes, and its job fails. That is new with the fix of clients-9, whose own bug was a wrong answer.
- These are accepted, though they fail at home: a write to a mapping that is read-only, a read of a shared mapping beyond the file's end, a
  system call that writes to memory which is PROT_NONE, and `_exit(0)` without `MPI_Finalize` under `mpirun`.
- Two hard links to one file have two inodes. Every file has one link, even after it is removed.
- Opening `/dev/stdout` to empty it emptied nothing, and opening `/proc/self/fd/N` to read and write kept the offset. That was on 9232a38, before
  the second fix of clients-2.

## Cause

The jail's kernel keeps no record of read-only pages, of which pages lie beyond a file's end, or of links.

## Fix

At first none was tried, for want of time.

- Every mapping of a file is recorded with the file's size. Which of its pages fault follows from that, so it changes when the file grows or is cut.
- The host makes read-only pages of the heap read-only. A read or a write whose buffer the program could not use itself fails the job by name.
- Our MPI tells the jail of `MPI_Init` and `MPI_Finalize`, so that no kind of exit between them is accepted.
- Two names of a file in the lab's folder have one inode, and the right count of links. A removed file has none.

`/proc/self/fd/N` was mended with clients-2. To open `/dev/stdout` still empties nothing, which is Linux's answer for a pipe or a terminal.

## Test

Members 3, 5, 11, 12, 13 and 15 of the script `as_in_linux`, each of which differed from a native run without the fix. The script `exec_without_finalize`
failed with `got exit status 0, want exit status 3`. The tester's script passes.

## Cost

States differ. Each mapping that is read-only costs one more stop. A program that writes to such a page, and counts on its handler for the signal, now fails.

## Attempt to break it

An independent tester, on e68189ea, reran the reproduction, which passes, and compared about 20 members that map, grow, cut, replace or protect something with native runs. One that gave a read-only page back by `brk`
crashed ([break-jail2-4](break-jail2-4-copies-and-pages.md)). A write to a static variable that was made read-only was still accepted ([break-jail2-5](break-jail2-5-what-a-trial-left.md)).
