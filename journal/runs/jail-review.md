# A review of the jail

The limits on memory and on examinations that this leaves open have since come with [the confined child](../confined-child.md).

The jail runs a submitter's code, and a cheat's states, on machines that hold keys. So someone who had not written it read it as an
attacker, and tried each idea with a small program inside it. This was on one Intel machine with AVX-512, as root, on Linux 7.3.

**Nothing got out.** What broke was on our side of the wall: the jail changed the results of two honest programs, and small hostile
files cost the parent far more than their limits.

## What broke

Each fix has a test that failed without it.

| what happened | why | fix |
| --- | --- | --- |
| **A wrong output.** A model built with `gcc -O2 -march=native` printed `t=0` for `t=0.1`. `program check` warned only that machines might disagree. | gcc sees which registers a function leaves alone, and keeps values in AVX-512's across the call. Those are not in the state, so they were cleared between steps. | A step that ends with a value in them fails, and says which flag to use (3faf9e7). |
| **A wrong output, with no warning.** A model linked by gold, or with `-z noseparate-code` as older versions of ld do, printed a sum of 430380 for 829740. | Its constants share a segment with its code. The integer 41487 has the bytes of `cpuid`, and was rewritten to 1551. | Only the sections of code are decoded (35fe888). |
| A state of 35 KB kept the parent in one system call for 95 s. Neither the step's limit nor cancelling can interrupt a call. | Its index names one bucket 2,048 times, and listing a directory walked up all 510 levels of each name. | A listing looks at each name once, and now takes under a second (ea20bd3). |
| Four inputs of 35 KB made the parent hold 303 MiB of names. A job may have 64. | Each input had a bound of its own. | A job's inputs share one bound of 96 MiB (ea20bd3). |
| 10,000 files of one byte each, far from their start, made the parent hold 131 MiB. It is meant to hold 32. | A file's tree was not counted when it grew a level. | It is counted (ea20bd3). |
| Each start of a step function with a large input or state left a copy of its code in memory: 20 for 20 starts. | Only the garbage collector freed the copy, and it cannot see its size. | It is closed at once (8fd7d99). |

A function of no size among the data would also have made the loader panic. Its author fixed that while the review was under way (cf1eb40).

The first two matter most, because **no dispute can find them**. Both workers and the referee make the same mistake, and `program check`
compares the jail only with itself. The one defence is to compare a new model's files once with those of a run outside the jail.

For AVX-512 we could have put the registers into the state. But such a model would still crash on every machine that lacks them, and no cheat on it could
be convicted. Refusing it costs the lab one flag.

## What held

| tried | result |
| --- | --- |
| `mkdir` by `syscall`, `int 0x80` and `sysenter`, from 64-bit and from 32-bit mode, with the numbers of all three ABIs | In all 18 cases the process stopped or failed, and no directory was made. |
| The vsyscall page; `uretprobe`, which seccomp lets through; traps and flags that have confused kernels | Each was a stop or the program's failure. |
| What a process inherits from a parent that has a listening socket, an inheritable file and a marker in its environment | It has no descriptor, and no mapping but its image and the vsyscall page. The pages of the setup code are all zeros, and the floating-point registers are as at reset. |
| Arbitrary instructions (`FuzzCode`, f1a6792), 269,000 runs in 3 minutes | None passed for the machine's trouble, hung, or crashed the parent. |
| `FuzzLoad` and the folder's fuzzer after the main fixes, 2.1 and 7.8 million runs in 150 s each | Nothing. They need `-fuzzminimizetime 0x`: without it, `FuzzLoad` spent its time shrinking a seed, and made 17,000 runs in 40 s. |

These were only read, and no fault was found:

- **Addresses and lengths** in the emulated calls. The process is stopped while its parent reads its memory, and has no second thread to race with.
- **Packs and output names.** A chunk is checked against its digest, and a name is checked before it reaches the lab's disk.
- **Marks made inside the process.** The parent bounds every count that it reads back. A cheat's state can forge marks only for its own trace.
- **The fingerprint.** A difference in one byte of the last block reaches all 16 in two rounds of AES, and there are three. No verdict relies on its being hard to forge.
- **A cheat's state that reaches an unpinned instruction**, to earn drift in place of a fault. A ruling on a step counts only if both sides stood on the same state.
- **WebAssembly**: its imports, memory and guard. Its rewriting of NaNs was not read.

## What remains

Seen in a test:

- **A program can count the timer's interrupts.** The jail resets the segment registers at each, so a loop that watches `%ds` ran 96.1, 103.6 and 103.3 million
  times, in a strict image. The ID bit of the flags also outlasts a step, because ptrace cannot clear it. No compiler's code depends on either, and a hostile submitter
  can already hide an `rdrand`.
- **A coroutine whose stack is an array on the main stack** loses the frames below it between steps. Our test crashed, but another program might go on.

From reading:

- **Not all of a node's runs of a program share one budget of memory** ([below](#a-limit-on-memory)). Killing the process does not free its memory until the parent has closed it too.
- **An examination has no limit on its whole time.** Colluders can deliver a state whose steps each take nearly 5 s. The last 64 are re-run twice, which is ten minutes,
  and a sampled stretch has up to 512. They can no longer take every place that way ([below](#slow-answers)).
- **The index of a run's chunks grows in the parent's memory**, by about 100 bytes a chunk, and only their bytes are limited. A submitter who makes tiny chunks for an hour could use gigabytes.
- **Tables inside a section of code**, as in hand-written assembly, are still told from instructions by a guess, which can be wrong either way.
- **A kernel that punishes split locks with sleep** lets a step take far longer than its processor time. This machine does not detect them.

AMD's processors, an ordinary user, older kernels and side channels were not tried.

## A limit on memory

A coordinator ran a program whatever memory it was allowed, up to 1 TiB. It also counted none of a step function's limit when it decided how many to run
at once: in a test with 16 cores, it let in 16 that were allowed 512 MiB each.

Now `program add` refuses a limit above a quarter of the node's memory, and says what to do. We refuse it there, and not when an answer comes, because
a job that no node will referee could never end.

We did not count every step function's limit. Most keep the default of 256 MiB and touch little of it, and they would all have gone into the line for
large jobs, seven at a time on any node. So only a limit above the default counts. The same test now lets in three of 512 MiB, or one of 8 GiB.

Trusted replays and the checks of a submission have bounds on their number, but not on their memory. That is still open.

## Slow answers

The referee's lines were first come, first served. So one owner's slow answers could take every place, and its next ones stood ahead of everybody else's.

The review asked for a deadline, taken from the referee's timing of the job's first steps. We did not build it. A model can be far slower late in a run than at its
start, and the referee cannot tell that from a hostile state. A deadline would cut off every delivery of such a job, and the job would end unresolved.

We limit places instead, which can only delay an answer. An answer needs a pass to join a line. Each owner has one pass of its own, and all owners share as many more as the
line has places, less three. So two owners leave a place free however much they send, and their backlog waits outside the line.

A fixed share for each owner, such as a quarter, would leave half of the referee idle in a fleet of two owners. With passes that fleet loses one place in each line, and a fleet of three loses none.
An owner that sends nearly all the answers loses two. On a line of three places or fewer, each owner has one answer examined at a time.

Slow answers still waste the places that they hold. The threat model lists the cases in which colluders can hold all of them.
