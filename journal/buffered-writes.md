# Small writes are buffered inside the process

## The problem

A loop of `printf` and `fflush` took 17 times native, and 77% of that went on stops. A study found no kind of stop that is over three times as quick. Its prototype, which did not stop, took 0.5 times native.
That one buffered only the standard output, crashed on a bad pointer, and changed every `write` of every program, and so every root.

## The design

- **A trial names the places.** One that has made 100 small writes gets a stub, like a meter. Other builds, and those of earlier releases, are as they were. The stub tests the call's number, so it also suits a C library that has one place for all calls.
- **The kernel grants.** After a write to a plain file, the process may buffer more for that descriptor, from the memory around that address which it can read. So the stub never faults, and a write that Linux would refuse stops as ever.
- **Any other call takes all grants away,** since only a call can change what they rest on. There is none while the file is mapped, a limit is set, another thread or process is ready, a timer runs, or the job has ranks.
- **Each stop that every machine has empties the buffer first:** a call, the end of a step, and a crash. So the order of writes is that in which they ran.
- The stub moves the clock as the call would, and keeps that time for the file. The kernel counts the calls against the thread's turn.

The buffer has 8 KiB and is memory of the state, so a forged one is the same everywhere. A test gives random programs to builds with and without it, and wants equal files, clocks, times of files, races and crashes.

Five million lines of `printf` and `fflush` now take **0.61 times native**: 4.6 s of the processor for 7.6 s, side by side on one busy core, once.

## An independent attempt to break it

It tried 3,300 ends of steps for one inside the stub, and read the routes through `fork`, `exec` and ranks. Those held. It found two things, and both have a test:

- With the direction flag set, the stub's `rep movsb` wrote zeros where Linux writes the text. It now copies byte by byte. Twelve jumps into that loop with wild registers gave equal states.
- A string instruction that crashes while it stores into the buffer could leave other files on another processor. The check no longer vouches for such a crash.

## What stands in the way

- Ranks and pipes still stop for each write, and so does a loop with any other call in it. A build that names a function has no buffer.
- Writes that follow each other are made as one. So a job that passes its limit on disk loses up to 8 KiB more of its output, and fails at its next stop.
