# Four rare differences from Linux, and two needless refusals

Ids: break-jail2-5
State: fixed in part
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
The jail protected only pages of the heap, counted the time of the whole process, and gave its own directories one mode. The fix of jail-4 finds those names in the libraries that are linked into the lab's own file.

## Fix

To fail a job that has both mappings of one page was built. It turned away the corpus's `mapped`, which is right today, and was undone.
`/tmp` and `/dev/shm` now have the mode 1777, which member 10 of the script `later_members` checks.

**`mprotect`** now holds for static variables and the first stack as it does for the heap. So do the dynamic linker's own calls, which make its tables read-only.

**A thread's clock** leaves out the time before the thread began, and the time in which it waited. The thread's context holds that sum, so reading the clock still needs no stop of the process.
`getrusage(RUSAGE_THREAD)` and `pthread_getcpuclockid` agree with it. The clock of a thread that is ready does run, as at home when each has a core.

**A private mapping** now gets a shared one's writes whenever those are stored: at `msync`, `munmap`, or a read of that page of the file.

## What is left

- With no such call between the write and the read, the private mapping still has the old bytes. The refusal above failed. The jail could see the write only by a fault, and would then have to carry on.
  Processors differ in which address of a wide access they report, so honest workers could differ. That was not built.
- Memory that may be both written and run is not protected, since the host would have to give back the right to run it too. That is a stack with gfortran's trampolines, or a segment that was linked so.
- The two needless refusals are as they were. They give no wrong answer.

## Test

`TestAStaticVariableCanBeProtected`, `TestAThreadsClockStandsStillWhileItWaits` and `TestAPrivateMappingShowsWhatASharedOneHasStored` failed without their fixes. What they want is what a native run of `rare.c` gave.
The script that showed the first says `ok: member 2 has failed`, and the first test takes its place. `TestKnownBugAPrivateMappingMissesAWriteThatIsNotYetStored` is expected to fail.

## Cost

The states of programs differ, within the commitment's format 6, and so do the golden trace's and the corpus's pinned roots. The loading of each library has a few more stops of the process, which were not timed.

## Attempt to break it

Not yet made.
