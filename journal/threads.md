# Threads take turns, and switch inside the process

**The problem.** A program that started a thread failed its job. That shut out OpenMP models, `cdo`, GROMACS and Python's thread pools. Threads cannot
run side by side, because one race would make two honest workers disagree. So they take turns on one core. That leaves two questions: when does a turn end, and what does a switch cost?

## When a turn ends

| rule | what happens | |
| --- | --- | --- |
| at the end of each step, or after so much counted work | Every spin ends. But the order of a reduction then depends on the length of a step, or on the meters, which a timed trial has placed. Adding a program twice could give two answers. | not built |
| only when a thread waits | `pthread_spin_lock` and OpenMP's `ordered(n)` never wait, so they hang. Each barrier costs several stops. | last column below |
| **wherever the program shows that it has nothing to do** | The order follows from the program alone. Some spins cannot be seen, and are reported. | **kept** (ccf4e5a) |

A turn ends at a wait, a sleep, `sched_yield` and `pause`; when a thread wakes another; after 64 system calls or 64 readings of a clock; and in a *spin*.
A spin is a short loop whose end depends on memory, and not on its own earlier passes. The loader finds these by following the data through the loop. It found 570 in 774 MiB of Debian's
libraries. Of the 30 or so that we read, most were retries of an atomic operation.

The corpus has a program with races. It gives one answer at three lengths of step, and one with any meters. Those two answers differ, because the calls of a named function move the clock, and its threads sleep.

## What a switch costs

A stencil on four OpenMP threads, with two loops in each parallel region. These are seconds of processor time on one core, with no steps, in single runs on a busy machine.
The first jail column is ccf4e5a. The others were changes of a line or two to it, and were never committed. In all three, each futex call stops the process.

| grid | no jail | **switch in the process** | a stop for each futex call | and a stop for each switch | `pause` does not switch |
| --- | --- | --- | --- | --- | --- |
| 32 x 32 | 18.7 | **1.2** | 29.4 | 105.2 | 127.9 |
| 128 x 128 | 9.2 | **3.0** | 13.0 | 41.4 | 45.0 |
| 512 x 512 | 4.8 | **3.6** | 5.7 | 8.4 | 12.8 |

The obvious design keeps the threads' registers in the kernel's tables and switches with ptrace. The fourth column of figures stands for it, and it misses the aim of 1.10 by far.
So a routine in the process saves one thread's registers and loads the next one's, and a stub answers `FUTEX_WAKE` when nobody waits. The parent only decides which threads are ready.
This has a second merit. The registers of waiting threads are ordinary memory, so a hostile state needs no check of them, and the state's format did not change.

With automatic steps, a fingerprint of each state and a digest of every 32nd (b620be8), the jail's time over the native one was as follows. Both ran at once on the same core, three times.

| 64 x 64 | 256 x 256 | 1024 x 1024 | 3000 x 3000 |
| --- | --- | --- | --- |
| 0.12 to 0.13 | 0.64 to 0.74 | 0.90 to 1.01 | 0.94 to 0.97 |

The small grids flatter the jail, because four native threads on one core spend their time in Linux's scheduler. A native run with *one* thread was about a tenth quicker than the jail there.
A stack costs a state only the 64 KiB pieces that it has written to. It does take 8 MiB of the job's limit on memory.

## What went wrong

- **A false spin in `malloc`.** glibc has a loop that is entered in the middle, goes back once and leaves. We switched threads there, with the heap's lock held, and all four threads then queued
  for that lock at every call. `cdo -P 4` took over 30 s in place of 2.2. A loop now has to make one whole pass before it ends a turn, and `cdo` takes 3 s (f079c8a).
- **`test $0x20, %ah`** was read as a test of `%esp`, so loops that skip white space looked like spins. Reading a sample of the sites in real libraries found it.
- **The jail set `OMP_NUM_THREADS=1`**, and GROMACS refuses `-ntomp 4` then. The variable is gone: the jail shows one core, and so does the run outside that `program check` compares with.
  Two ranks of GROMACS's thread-MPI then took 86 s outside, and 7 s in the jail. So a slow run outside is given all the cores after a while.
- **LLVM's OpenMP** makes a file in `/dev/shm`, and runs `rdtsc` at each barrier. With a stop for each `rdtsc` the stencil took over 30 s, and now 3.8, against 3.2 outside.

## What still fails, with a reason

- A deadlock, and threads that switch 8 million times and change no memory. The reason has the places at which they spin.
- A spin that the loader cannot see: one with a call in it (`std::atomic` without optimisation, `try_lock`, Python's `while not flag: pass`), or on a floating-point number. It is reported with its function when a state repeats.
  We could switch threads at that moment, but the result would depend on the steps. If such a loop also counts its passes, no state repeats, and it runs until the job's bound on steps.
- `pthread_cancel` of a thread that is waiting, and locks with priority inheritance.
- A thread that overflows its stack. There are no guard pages, so the jail looks at the stack's last page at each of the thread's calls and at the exit. A frame that skips that page goes unseen.

## The flags across a system call

We took it that no code keeps the arithmetic flags across a system call. A review pointed out that Linux keeps them, and that Rust lets its compiler rely on that.
A test in assembly then got a wrong answer, with no failure, from the stubs for `futex`, `sched_yield` and the clocks, and from a switch of threads.

We cannot simply save the flags with a thread, because some are undefined after common instructions, and two honest machines would then have different states.
So the loader looks at what follows each call. If that tests the flags, the call gets no stub, and a switch of threads there fails the job with its place.
At first the look ended at any instruction that was not a plain move, and answered no. It now follows jumps until the flags are set again or the function calls or returns, and in doubt it answers yes.
We have seen no real program do either.
