# Four rare differences from Linux, and two needless refusals

Ids: break-jail2-5
State: open, but for the mode of `/tmp`
Found by: an independent tester of the jail

## How it showed

These are accepted, and differ from a native run:

- A write to a static variable that the program has made read-only does not crash.
- A private mapping does not show a later write through a shared mapping of the same page. POSIX leaves that open.
- A thread's own clock of processor time runs while another thread computes.
- `/tmp` has the mode 0755.

These are turned away by name:

- `sendfile` to a pipe or a socket. At ace4183 the jail said that Linux lacks the call, and Python's `socket.sendfile` then used another.
- A static executable in Fortran, while `FC`, `CPATH`, `LIBRARY_PATH` or `NLSPATH` is set, and one in Rust while `FC` is. ace4183 does the same. `env -u NAME` gets past it, as the message says.

## Cause

A write through a mapping makes no system call, so the jail's private copy cannot follow it.
The jail protects only pages of the heap, counts the time of the whole process, and gives its own directories one mode. The fix of jail-4 finds those names in the libraries that are linked into the lab's own file.

## Fix

To fail a job that has both mappings of one page was built. It turned away the corpus's `mapped`, which is right today, and was undone.
`/tmp` and `/dev/shm` now have the mode 1777, which member 10 of the script `later_members` checks. Nothing was tried for the others. To fail for `mprotect` outside the heap would turn away every dynamic executable, whose linker calls it. A job's clocks are not real in any case, and `exec` warns of that.

## Test

`check/bugs/break-jail2-5.sh` shows the first, and is expected to fail.

## Cost

None.

## Attempt to break it

Not yet made.
