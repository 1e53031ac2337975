# A process is told about itself from the job's state

## The problem

A one-line program that was linked to Intel's runtime was refused, for opening `/proc/self/environ`. JAX stopped at a thread's `comm`, Julia at `mincore`, and Java at `/proc/cgroups`.
Some answers that we did give were wrong with no error: every process was called `model`, had one thread and the parent 1, and had no code in its `maps`.

## What runtimes ask

We traced the start of each with `strace`. This lists what the jail lacked.

| runtime | asked | now |
| --- | --- | --- |
| Intel's libimf; NumPy on MKL | `environ` | Both run. |
| JAX | `task/N/comm` | Answered. Its compiler is next. |
| Julia | `mincore`, `io_uring_setup`, call 1008, `version_signature` | It stops at `/proc/self/mem`, through which it writes code. |
| Java | `cgroups`, `coredump_filter` | It stops at its generated code, even with `-Xint`. |
| Node.js | `capget`, `io_uring_setup`, `uptime`, `version_signature` | It runs with `--jitless`. |
| psutil | `task/N/stat`, `smaps_rollup`, `io`, `vmstat`, `btime`, `ioprio_get` | It runs. |
| Ruby, Rust, Go | `maps`, threads' names | They run. |
| `chrt`, `ionice`, `uptime` | `sched_getattr`, `ioprio_get`, `uptime` | Answered. |
| R, Perl, Lua, Tcl, bash, GNU's and LLVM's OpenMP | nothing new | |

## The decision

Each answer is a function of the state, or is that of a kernel which was built without the feature. `mincore` says that every given page is in memory: the truth would show which pages the host has handed out.
Counters that the state lacks, as in `io`, are missing and not zero. `smaps`, `mem` and the files of other processes still fail by name.

Only a thread's name and, after an `exec`, three addresses are new in a state. Both are left out where they follow from the job, so that no root moved for them.

An open file names its process by its ID. Before, a child that inherited `/proc/self/status` read its own.

**`environ` shows every variable at once,** and the lab's [withheld ones](variables-in-shells.md) cannot be guarded in a buffer. So to open it counts as copying the environment, which needs `--clean-env`.
That alone would have put the flag on every model that Intel's compiler has built. Intel's runtime and MKL open it in one function, which looks only for `INTEL_ISA_DISABLE`, so the jail knows that caller by name.
A stripped executable that has the function linked in still needs the flag. We first looked at the place of the system call, which turned out to be glibc's `syscall`.

## Evidence

The [random comparison with Linux](random-calls.md) has a new kind of sequence, in `testdata/self.h`. Fifty of them agree with the real kernel.
