# Meters in generated code, and a trial that warms up

## The problem

After [the first stage](generated-code.md), numba, JAX, PyTorch and Julia took 1.5 to 2.4 times native. No meter ended a step of the model, so each job went back and then ran in translation. There were four causes, and each hid the next:

1. The trial ended within the imports, or within the compiler.
2. Generated code could have no meter.
3. The best meter lay in a branch that fell silent as the model settled.
4. A page of hot code held the bytes of `fcos` by chance, and so ran only as a copy.

## A meter in code that the job has yet to make

| design | what became of it |
| --- | --- |
| Run a metered page as a copy. | Not built. Every return into that page would fault, or else the whole process stays in translation: 2.2 times native for column physics. |
| A hardware breakpoint. | Not built. It changes no byte, but each hit is a stop of 25 µs, so only a loop of over 0.5 ms could have one. A processor has four. |
| Let the job fit its own meters, as a part of its state. | Not built. The fit would become a rule that never changes, and the step that enters the new loop must still run to its limit in translation. |
| **The kernel writes a jump and a stub into the heap.** | Built. |

A build has the bytes around the meter, with dots for addresses. When `mprotect`, or a write to `/proc/self/mem`, makes read-only code that has them, the kernel maps a page for the stub and writes the jump.
Both are state, and are generated code like any other. So seals, copies and the check needed no new rule. A call that changes or moves that code first lifts the meter.
The price is that a program which reads its code sees the jump, as it does in an executable.

We first wanted an instruction of five bytes. Julia's time loop had none, and a heap has no room for [a jump that overlaps](automatic-steps.md) the next instruction. A jump may now take several,
if the flags are live at all but the first and no bytes look like a jump to them. Compilers keep no flags across a jump through a pointer, so nothing else can lead there.

## The main path

The fit put the meter of the column physics in `pow`, which took a third of the trial and none of the job's later part. So it is not only rare branches that fall silent.
Dominators would have called that meter sound, since Julia calls through registers. The study's cure, to meter only the hottest blocks, costs 12 instructions in each cell.

Of all that runs at a steady rate in a trial's last quarter, what runs least often is mostly the loop of the time steps. It now gets a meter, and half of the weight.
A job that loses either half has steps twice as long, and its patience is six times. After a long start-up, windows that get under a third of their weight get more meters too: Veros had one for all its phases, and went back in its fifth step.
A trial of under 2^28 instructions is fitted as before, and no pinned root moved.

## A trial that warms up

A trial runs in translation for its 10 s, as before. If it is then still meeting new blocks, it takes turns between 50 ms of that and 300 ms at full speed, until it has been in known code for 2 s.
Each sample stands for its skip. So only a program that is still starting has a longer trial, by about twice its native start-up, since its speed is measured after that.

Every trial that does not exit now measures its speed beyond the new code. JAX's had been 8,192 from its imports, for a model that runs at 1,024, so its third step took too long.

We did not skip from the start, which would be quicker. A short trial would then lose its whole main loop in one skip.

## The bytes of fcos

`mov %rbx, %rcx; call *%rax` holds `d9 ff d0`. With that page in translation the column physics took 2.2 times native, and without 1.09.
We first replaced `fcos` only before another instruction of the x87, which left `fcos; ret` with the host's bits. Now it is replaced before every byte but `d0`. There it runs as it is, and stops the check.

## Speed

Processor time of a worker's whole run, over that of a native run beside it on the same core. Each is one run on a very busy machine, with no flag but that of Veros, and includes laying the program out.
Only that of PyTorch came after the last change to `fcos`, and only it and JAX after the last change to the trial. These runs' outputs were not compared, but shorter ones of numba and of the physics were.

| model | native seconds | the first stage, on other lengths | times native |
| --- | --- | --- | --- |
| numba, a stencil whose time loop is generated too | 98 | 2.2, with the loop in Python | **1.05** |
| JAX, the same stencil | 73 | 1.5 | **1.05** |
| Julia, the same | 65 | 2.4 | **0.93** |
| Julia, column physics with many calls | 72 | | **1.09** |
| PyTorch, two convolutions; outside, a third of its time goes on the kernel | 79 | 2.0 | **0.71** |
| Veros on JAX, the ACC for 400 days, with `--trial-time 100s` | 141 | | **1.71** |

| start-up, in seconds | native | a worker's first job | its later ones |
| --- | --- | --- | --- |
| numba | 1.8 | 6.0 | 3.9 |
| JAX | 2.2 | 9.6 | 4.0 |
| Julia | 0.7 | 4.9 | 1.2 |
| PyTorch | 2.4 | 12.8 | 6.4 |

The first job reads and sweeps 300 to 550 MB of code. The column physics took 3.8 times native with only the trial and patterns, 2.2 with the main path too, and 1.09 with the rule for `fcos`.

## Variables

LLVM's OpenMP copies the environment twice as it starts. Our first rule believed a return address anywhere on the stack, and so only once. But the library calls `strlen` itself, which leaves that address on top.
It finds no withheld variable until its next call that is not for memory. Its own settings describe a machine, and are never withheld. Veros needed `--clean-env` for tqdm, which heeds one prefix, as numba does.

## Random programs

The metered build of `testdata/generates.c` now has three patterns. **No state differed in 22,000 programs,** of which only 2,000 ran after the last change to `fcos`. The aim is a million, which takes 15 hours of one core: each program needs 55 ms, mostly for stops.
One batch of 500 ran out of time at the lowest priority, on a busy core. Its log did not say which, so we ran the four likeliest again. Those are the 2,000.

Later, no state differed in 3,000 more on a0b6ae58, and in 12,000 with [the new rule for slow steps](slow-steps.md). That makes **37,000**. Two tries at 3,000 more, after [the large stacks](large-stacks.md), ran out of time and are not counted.
The host then stole 40% of the processor, and a program took 290 ms, with the old code as with the new.

We planted 17 mistakes, in each route that lifts a meter, in the trial, and in [the buffer for writes](buffered-writes.md). Two were missed until their tests were sharpened.

## An independent attempt to break it

It ran 108 random programs under 32 hostile patterns each, and traps of four kinds with a forged count. No two runs differed, and the check refused 7. It found that a program which copies its read-only code and runs the copy crashes.
It only read the rule for OpenMP, and doubted that a call always follows the copy. With conda-forge's library, a `getenv` straight after each of four first calls was noticed, also with `KMP_AFFINITY=disabled`.

Reading for another attack showed that a jump straight to a meter's trap [put undefined flags in a state](bugs/b4-jit-1-undefined-flags-at-a-meters-trap.md).

## What stands in the way

- Veros misses the aim of 1.25. Meters ended all its steps and it never went back, but we did not find where its time goes. It compiles for 45 s, so the usual trial misses some of its files, and its fitting took many minutes.
- A page whose bytes look like another pinned instruction still runs as a copy, and takes the process with it until its next stop.
- A stub's page lies beside the mapped memory around its code. If gigabytes are mapped after the code's room, that can be too far for a jump.
- A trial that exits during a skip has not seen its end. A compiler that stays in known code for 2 s ends the warming up early.
- Code that is writable, or mapped from a file, has no meter.
