# Generated code runs on sealed pages

## The problem

numba, JAX, PyTorch and Julia compile as they run. The jail ran only code that it had pinned beforehand, so all four failed.
A mistake here lets a submitter have an honest worker convicted: the worker runs an old copy of some code, and the referee a new one.

## Three designs

| design | what became of it |
| --- | --- |
| Run generated code only as the translator's copies. | Never built. We had listed eight ways for a copy to outlive its code. Copies of writable code took 37 times native, and of fixed code 1.8. |
| Run it in place. A state says which pages are sealed, and a writable page flips at each fault. | An earlier study built it, and ran all four at 1.0 to 1.2 times native, with meters placed by hand. It was unsound in five ways, below. |
| **Run it in place. A state says only which pages may run, and seals are a cache.** | Built. |

In the second design a flip is part of the state. So it must happen at the same instruction in place and in a copy, and may not look at the faulting address, in which processors differ.
But a flip changes nothing that the program can see, just as a change of [twins](time-stamp-counter.md) does not. Once it is out of the state, it may use the address, and take one page at a time.
A page is then vetted only when it first runs, and a state has one new list, which is left out while it is empty. No pinned root moved.

The jail's soundness never rested on pinning. It rests on the checking translation, which stops at anything that may differ. Pinning only decides how many liars are convicted.

## The rules

1. A page is **sealed** when it is first fetched or copied: no twin can write to it, and the parent keeps its bytes. A write that the program may make unseals it.
2. **One rule for stale copies.** If the parent has reached into a sealed page, or the rights have changed, the page is compared before the process goes on. No call needs to know of seals.
3. A block is made from one page, and is entered through a **door**, which is shut when that page changes. An instruction that writes to its own page crashes.
   So a running block is never stale, and a fault in a copy goes on in that copy.
4. A page on which a pinned instruction could begin, at any byte, runs only as a copy, which has the stub in its place. The process takes that **detour** until its first stop after a tick.

| what the study left open | now |
| --- | --- |
| A flip in a copy went on at the program's instruction, and lost a borrowed register and what the check knew of the flags. | Rule 3. |
| The looks ahead for flags and the x87's codes did not read generated code. | They all read through `image.Code`. |
| Builds that name a function had no translator, and ran `rcpps` as it is. | They have one. |
| `pause` and spins ended no turn. | `pause` is pinned. The end of a step ends a spin. |
| `cpuid`, the x87's functions and relative operands were not pinned. | They are, with `xgetbv` and `fprem`. |

`xsave` and `fnstenv` are not pinned there, since their bytes are too common to scan for. They stop the check.

## What the runtimes needed

- **Julia writes its code through `/proc/self/mem`.** We first refused that, and then `memfd_create` and a second mapping, as the study had. Julia then left two temporary files behind, and its trial was refused for those.
  To answer the write took twelve lines, because of rule 2, and all three refusals went.
- **Julia wants PCLMULQDQ, FSGSBASE and XSAVEOPT** before it takes its code with FMA. To give those to every new program would move every root, and promise `rdfsbase`, which the jail refuses. So only an image with `libjulia` has them.
- **Julia 1.12 starts a second thread,** and stops it with a segmentation fault. A job that loads Julia gets `JULIA_NUM_THREADS=1`. With `-t 2` its trial fails by name, as Java's does. A trial that ends before any such fault passes, and the job then fails by name.
- **numba goes through all its variables,** and heeds only those that begin with `NUMBA_`. That needed `--clean-env`, which we missed while we ran it with an empty environment. The jail now knows that caller.
- **PyTorch gave a false alarm.** oneDNN uses AVX-512 outside, and the experiment with the host's processor died, since MKL then loads a library that the trial had not. The run outside is now repeated with AVX2 alone, and equals the jail's.
- A trial used to make its whole heap executable, for libraries that it had not seen yet. Those are now generated code like any other.

## Three holes that reading found, and the random programs did not

- In a build that names a function, a detour lasted into the next step. A program could lower the translator's count in one step, and so end the next one early on the worker alone. The check of that step would have found nothing.
- A rank keeps its flags at a call if the next instruction may read them. Another rank could change that instruction while it waited, and the state then held flags that may be undefined.
- A chain of system calls could seal pages without bound, and each of 256 processes could keep 32 MiB of them.

## Random programs

`testdata/generates.c` makes functions from a seed, across the end of a page, and changes them by each route. Each program runs outside the jail, in the check, and once more with random changes between
full speed and translation, dropped copies, and restores of earlier states. All states must be equal, and so must what it prints.
**No state differed in 92,000 programs,** with 1.3 million states and 15,000 crashes, which took two busy cores for under an hour. The last 52,000 ran on the code as it is. The aim is a million.

We planted 31 mistakes, one at a time: in each route by which a page changes, each pattern of the scan, each use of a door, and each right of a twin. Each is found within 150 programs, one of them by a run that never ends.
At first seven were missed, and each taught us something:

| planted | why it was missed |
| --- | --- |
| The fast twin may read the counter. | Only the slow twin sealed, and a short program never got back to the fast one. Now either twin seals, which also saves two stops. |
| `munmap` or `brk` leaves a page runnable; a closed page is runnable; an emptied process keeps its seals. | The program then ran zeros, and crashed as it should have. It now runs zeros that are sound code, or stores its function again. |
| A write unseals a read-only page. | That does harm only within 15 bytes of the page, where the process then never ends. |
| The scan stops at the end of a page. | Too few pinned instructions lay across one. |

One test has ranks send each other code. We did not fuzz them, and no Intel processor has run any of this.

## An independent attempt to break it

It placed 287 cases by hand, and ran each in three builds and five ways: calls and stores at each of a page's last 30 bytes, pinned instructions split at each byte, code that runs off its page,
`rep stosb` over sealed pages, and runs of seconds with detours, threads and timers. No state differed. It did not try ranks or hostile states. It found:

- `write` to `/proc/self/mem` moved the offset twice, and so put code in the wrong place. The random programs had used only `pwrite`. It is fixed.
- gfortran's trampolines on a thread's stack, which used to crash, take 713 times native: each call flips the page twice.
- A second attempt found that an instruction of over 15 bytes crashes in place, and may run in a copy. That was so in all code before.
- A process that blocks in a call between `fxam` and `fnstsw` reads zeros, in any code and on every machine. Only hand-written assembly does that.

A second attempt came after those mends. It found [an instruction that is too long](bugs/b3-second-1-too-long-an-instruction-passed-the-check.md), which crashed in place and passed the check. The rest held:

- 1,117 jumps, calls and relative operands with random prefixes, in place and in the check. The check refused 303. Two `bt` reached the check's own memory, which crashes on every worker. The others had equal states.
- 14 uses of `/proc/self/mem`, in three builds and three ways: after `fork` and `vfork`, by `pwritev`, with wild offsets and sizes, and from the code that it rewrites. Unlike Linux, the jail lets `sendfile` write there.
- A ring of ranks that receive their code into sealed pages, across the end of one, under eight random schedules with restores.

It only read the estimates' stubs, and the bounds on seals and copies. It tried no hostile state.

## On a cluster

Each of the four ran on one node and two workers, against a liar and then against a flip. All eight verdicts name the cheat, each at one step. These builds had the trial that warms up, below.
In numba that step was in the middle of the model's loop. The other three jobs were so short that their model ran in the last step, and the cheats cheated there, which shows less of a flip.
The first flip got no verdict, because [garbage stopped the referee](bugs/b3-jit-1-garbage-stopped-the-referee.md).

## Speed

Processor time, with start-up, beside a native run on the same busy core. Each figure is one run. All print what they do outside, PyTorch with AVX2.

| model | the first stage: native seconds | times native | with a trial that warms up: native seconds | times native |
| --- | --- | --- | --- | --- |
| numba, a stencil | 16 | **2.2** | 13 | 1.08 |
| Julia, the same | 21 | **2.4** | 50 | 1.17 |
| JAX, the same | 100 | **1.5** | 31 | 1.02 |
| PyTorch, two convolutions | 54 | **2.0** | 34 | 1.16 |

The first stage's trials had 50 time steps, and the others as many as their jobs. So the columns differ in that too, though neither kind of trial reached its exit.

**The time does not go on seals.** A trial's few seconds of translation end within the imports, so no meter ends a step of the model. Each job goes back once, and then runs in translation, in one very long step.
The trial on the right did not count the time in which it kept meeting new code. Its code was never kept, so no commit has it.
It was left out because it lengthened the trial of every large program, from 26 s to 38 s for numba and from 54 s to 187 s for Julia, each on busy cores.

[The second stage](meters-in-generated-code.md) has the trial that was built in its place, meters in generated code, and today's figures.
