# A thread's large stack counts as memory only as it grows

## The problem

Sites set `OMP_STACKSIZE` to 512M or more for everybody. In a job every stack came from the heap, and counted in full: 16 GiB for 32 threads that use a few MiB.
So the variable was kept from programs with OpenMP. A later member that read it found nothing, in silence, and a thread that needed it failed until the lab named it.

## The options

| option | |
| --- | --- |
| Show it to scripts, and hide it from OpenMP's runtime | Not built. `${OMP_STACKSIZE:-16M}` would then give threads 8 MiB, where they had 16. |
| Fail a job that reads it | Not built. It refuses that same line. |
| Give a small stack, at an address that makes it look large | Not built. It could not grow, and would overlap other memory. |
| **Give such stacks addresses of their own, and charge for them as they grow** | `image/places.go` and `kernel/stacks.go`. |

If the lab's size is above 8 MiB, each image has places for twice as many stacks as the lab has cores, and at least 64. A stack of over 9 MiB goes there. It starts with the 8 MiB that it had before, and doubles.
No image changes if the variable is not set, so no pinned root moved. The search for OpenMP in a program's files is deleted.

Growth may not look at the faulting address, in which processors differ. The stack pointer says which stack grows. If that one has room, the smallest of all does.
What a place has been given stays charged, since the host keeps its pages.

Through `exec` and with 512M, these gave their native answers: gfortran with arrays of 14 MiB and a trampoline on the threads' stacks, LLVM's runtime, a static executable, and 32 threads behind `${OMP_STACKSIZE:-16M}`.

## What we got wrong

An independent attempt to break the first version found two faults. Both have cases in the test.

- **A program passed its limit on memory.** A `read` into the far end of a stack made that grow, and the limit was checked only if the list of forbidden pages was stale, which the same call had just renewed.
  It is now checked after every call of such a process, and the places together never grow past it.
- **Only a thread's own stack grew.** But glibc sets up a new thread's variables from the thread that starts it, and over 8 MiB of `threadprivate` data is just why labs set the variable. That crashed.

A second attempt, at the mended version, ran 23 cases and found nothing. By reading, it suspected that a rank's exchange between standstills can grow a place unchecked. By ours it cannot, since no stack grows for such a call.
Neither attempt ran ranks or hostile states.

Our first address for the places was that of the checking translation, which the comparison of states showed at once.

## What is worse

- Each process of such a job has 32 GiB more of addresses, for 512M, none of which is memory. A machine under `ulimit -v` or `ulimit -f` may be unfit for it.
- A crash on a forbidden page first makes all stacks grow to the limit, and its message then mentions `--memory-mib` too.
- A process with such stacks and over 4,096 gaps in its heap fails for memory, as a job of several processes always has.
- `mremap` of such a stack fails by name.
