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
That caused [break-jail6-1](break-jail6-1-private-page-lost-its-bytes.md), and **was undone for pages that are or were writable**. It holds for the others.

**A later fix** lets `mprotect` make memory read-only that may be both written and run. That is a stack with gfortran's trampolines, or a segment that was linked so.

## What is left

- A private page that is or was writable missed a shared one's writes. A job that uses such a page [now fails by name](../private-mappings.md).
- With no such call between the write and the read, the private mapping still has the old bytes. The refusal above failed. The jail could see the write only by a fault, and would then have to carry on.
  To carry on after a fault [was built and undone](break-jail6-1-private-page-lost-its-bytes.md#what-is-left), since honest workers could then differ.
- Memory that may be both written and run can still be read and run after `PROT_NONE`. To close it was built and run. A jump to such a page then crashed `at 0x3fffffffe000` in the program's own code, and `at msync+0x27` in a translation,
  which reads the code first. Honest workers would give different reasons, so it was undone. [It is closed now.](b5-jail-4-closed-stack-could-be-read.md)
- The two needless refusals are as they were. They give no wrong answer.

## Test

`TestAStaticVariableCanBeProtected`, `TestAThreadsClockStandsStillWhileItWaits` and `TestAReadOnlyPrivateMappingShowsWhatASharedOneHasStored` (then of a writable mapping) failed without their fixes. What they want is what a native run of `rare.c` gave.
The script that showed the first says `ok: member 2 has failed`, and the first test takes its place. `TestKnownBugAPrivateMappingMissesAWriteThatIsNotYetStored`,
`TestKnownBugAWritablePrivateMappingMissesWhatASharedOneHasStored`, `TestKnownBugAPrivatePageThatWasOnceWritableMissesWhatASharedOneHasStored` and `TestKnownBugAStackThatMayHoldCodeCannotBeClosed` are expected to fail.
The first case of `TestAStackThatMayHoldCodeCanBeMadeReadOnly` was too, until the later fix.

## Cost

The states of programs differ, within the commitment's format 6, and so do the golden trace's and the corpus's pinned roots. The loading of each library has a few more stops of the process, which were not timed.

## Attempt to break it

An independent tester, on 6586a969, looked for honest runs that differ. Its program changed the protection of static pages and of the stack 600 times each, and then wrote to a protected one in three ways. It also read every thread's
clock from four threads that slept and met at barriers, and stored through a shared mapping beside two private ones. It was built with and without PIE, and run with named and with automatic steps. In the jail's own test harness, each of some 6,000 steps was taken again from
its saved state, in a new process and in the checking translation, and every third in a used process. All states and all reasons for a crash were the same, and no thread's clock went back.

Through `exec`, these ran as with 00d50ebd: a library that is loaded and unloaded three times, `iconv`, segments aligned to 2 MiB, static and static-PIE C++, Go, Rust, Perl, NumPy with a thread, Fortran with OpenMP and a trampoline, `cdo`, and the start of LAMMPS.
It found [break-jail6-1](break-jail6-1-private-page-lost-its-bytes.md).

The later fix: an independent tester, on d7e9bb40 and 94cc51f5, ran code on a stack that was made read-only, closed, and writable again, with the native answers. A write to the protected page crashed with the same reason on two workers, and [one model](../runs/tester-break-jail8.md#disputes) with such a page went through disputes. Nothing was found.
