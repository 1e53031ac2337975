# Steps that twinstep chooses

## The problem

A lab had to name a function and work out `--every`. Of eight real set-ups that were tried from the documents, two ran. NCAR's shallow-water model has no function to name,
and neither has a stripped executable or a Python script. We needed steps that fall in the same places on every machine, cost a few percent, and end in any loop:
also on a path that the trial never took.

A timer or the processor's own counters would stop two machines at different instructions. So the program has to count for itself, and we must change its code to make it.

## The rivals

Processor time over that of the ordinary executable, with commitment, at 9acb73e. The variants of a row ran at the same time on one core of a busy AMD VM
([why](huge-pages.md#how-it-was-measured)). Each is one run, and repeats differed by up to 5 points. Most trials were 5 to 50 times shorter than the job.

| | the jail, with no steps | count every block, in translation | a few meters, never unrolled | **a few meters** |
| --- | --- | --- | --- | --- |
| a stencil over 100 MB | 1.07 | 1.13 | | **1.12** |
| NCAR's SWM, in Fortran | 1.09 | 1.26 | | **1.15** |
| MITgcm, stripped | 1.04 | 1.76 | | **1.08** |
| LAMMPS | 1.03 | 1.38 | | **1.07** |
| NumPy | 0.79 | 1.10 | | **0.83** |
| pure Python | 1.02 | 3.91 | | **1.05** |
| a loop of five instructions | 1.01 | 1.06 | 1.99 | **1.02** |
| recursive Fibonacci | 1.07 | 1.97 | | **1.81** |

- **Count every block.** A translator copies each block of code when the program first gets there, and adds a count. Nothing escapes it, and it needs no trial. It is too slow for code
  with many jumps. A build with no meters still runs this way.
- **Weights on direct calls.** The study before this work had that, at 1 to 2%. But a loop with no calls makes one endless step. It also rewrote every call that a sweep of the code
  could find, and some of those are tables.
- **Count every jump that goes back, in place.** Not built. Most such jumps have two bytes, so each needs a stub on a page of its own, and a large program has hundreds of thousands.
  The third column shows what it would cost in a short loop.
- **A few meters.** A trial runs in translation, which shows how often each block ran. We choose from 1 to 30 places, and weights that add up to the instructions around them. A meter in a short
  loop gets up to 16 copies of the loop, of which one counts. This is fast, and changes only instructions that were seen to run. But it says nothing about other paths.

## The decision: meters, with the translator behind them

A step ends when the meters have used its budget, or else after a far larger number of instructions (6014294). Only the translator can count those. But no processor runs more than
64 in a nanosecond, so a step that ends soon enough cannot have reached that number. A worker therefore runs at full speed and times the step. If it took too long, the worker goes back to its last
checkpoint and takes the step in translation. Time decides how a machine computes a state, and never which. `jail/whole/pace.go` has the argument.

| a job on a path that its trial never took (5b32a51) | native | in the jail | longest step |
| --- | --- | --- | --- |
| a loop with no calls, in C | 15 s | 16 s | about 8 s |
| a counting loop in Python, after a trial that found primes | 14 s | 72 s | about 30 s |

The price is two ways of computing one state, which must agree or an honest worker is blamed. CI compares every state of the corpus both ways, and a fuzzer compares them on random code.
By hand, they also agreed on MITgcm, LAMMPS, GROMACS, `cdo`, NumPy and both SWMs.

**A step's length follows from its state:** 20 ms for each 2.5 MB, so 0.8 s for 100 MB. It also grows with the number of steps, up to 1 s. Fifteen minutes of a small model make about 3,300 steps.

**The result does not depend on the steps** ([since changed](clock.md#work-moves-it-too), for long runs that mind the time or have threads). They neither move the clock nor switch threads. So a build that was fitted on another machine has other states, and the same output. The price is that the clock
does not move while a model computes.

## Inner loops or outer ones

A meter in an inner loop follows a job whose loops are longer than the trial's. One in an outer loop costs nothing. We first favoured inner loops (7c93ce5), having seen an unrolled
meter cost 1% in a loop of arithmetic. But in the stencil it cost 3%, in each of eight runs. And short inner loops are just the code that translation hardly slows, so little is lost if they outgrow
their meter. The fit now favours outer loops (fc362e1).

| measured as above | steps and commitment, over the jail alone: inner | **outer** | outer, over the ordinary executable |
| --- | --- | --- | --- |
| the stencil | 1.04 | **1.01** | 1.11 |
| SWM | 1.05 | **1.01** | 1.12 |
| MITgcm | 1.03 | **1.03** | 1.13, and 1.10 in a second run |
| LAMMPS | 1.03 | **1.03** | 1.08 |
| NumPy | 1.05 | **1.03** | 0.84 |
| pure Python | 1.03 | **1.01** | 1.13 |

The rest of the last column is the jail's own. Sharing a core may overstate it: with a core to itself, the stencil in the jail with no steps took 1.04, as the median of eight noisy runs.

Outer meters are heavy. The stencil got one in `sin`, which it calls once for each sweep of 2 million cells. A job that called `sin` in each cell would have had a step for every few hundred cells. So every machine takes each
256th step in translation, compares the meters with the instructions, and lengthens the next steps if the meters are over 16 times ahead (a052e8c). In a test, that took 63,312 steps to under 2,048.

## What we got wrong

- **The x87's condition codes are no part of a state**, since processors differ in them. That was safe at a call, and not in the middle of a function. A step that ended between `fxam` and `fnstsw` changed the
  answer. The first cure let no step end there (5b32a51), but it looked only within one block. The review below found that this was not enough.
- **We counted a trampoline on the stack as a stop of the process**, which is what it cost in translation. At full speed it costs nothing, so the two ways could have ended a step in different places (f617d97).
  Every count must be one that full speed would also need time for.
- **The first fit chose a meter for being in every part of the trial.** In Python that was one which is passed every 116 instructions, and it cost 14%. Cheap meters are now chosen first, and cost 4% (b9cffa2).
- **A trial of 1,000 turns gave the main loop no meter**, because it was lost among the dynamic linker's work. Those jobs took 1.3 to 2.0 times as long. With shorter windows they take 1.01 to 1.16 (9acb73e).
- **We expected that counting fewer blocks would speed the translator up.** Python took 8.1 s for 6.3, and we dropped it.

## What a review found

Someone who had not written the steps or the [threads](threads.md) then tried to break them. Each of these was reproduced first, and has a test.

- **A silently wrong answer, from glibc itself.** `expl` sets the x87's condition codes, compares, jumps, and only then reads them. With no meters, a sum of `expl(-INFINITY)` and `expl(-1)` gave `inf` in place of 1103.64.
  Every honest machine would have agreed on it. We could have looked further ahead in every block that is translated, but it is cheaper to look once, where a step has ended.
  A state now keeps the codes if the program can reach an `fnstsw` before it sets them again, and the rule for blocks is gone (2330e05).
- **Going back to a checkpoint looked like one endless step.** It reported no progress, and all the work of answering its system calls counted against the limit of one step.
  With a limit of 5 s, a job that read for some seconds and then took a new path failed on every machine. With the usual limit, a job would have to run for hours. Each step that is taken again
  is now timed by itself, and reported as a restart is (f60fc77).
- **A meter could follow a `lock` prefix.** glibc jumps over that prefix while it has one thread. A job with more threads than its trial would then run `lock jmp`, which is illegal. We showed it only with code of our own (2330e05).
- **A crash in a metered loop was reported at an address in the meter's stub**, with no function (2330e05).

These attempts found nothing:

- Thirty real programs ran at full speed and in translation side by side, with restores at random steps. Among them were Go, Ruby, Perl, SciPy, Octave, `ffmpeg`, ripgrep, GROMACS and OpenMP. No state differed in over 30,000 steps.
- The corpus, and a program that gives 46 functions of libm their special values, ran with steps of a few hundred instructions or fewer. After the fix above, every output equalled that of a run in one step.
- In 1,496 of Debian's libraries, the jail took no bytes outside a function for a `pause`. So it rewrote no table for the sake of threads.
- Reading the code showed no way for a made-up state or meter to crash the referee, and no state that depends on which freed pages were kept.

## What remains

- A program that spends all its time in one very short recursive function has no cheap place for a meter, and takes 1.8 to 1.9 times as long.
- The first step on an unmetered path is long, so these builds get a limit of 10 minutes or more on a step. That is also how long a hostile state can keep the referee busy.
- A step that takes over six times its budget and half a second more is taken again, after a replay from the last checkpoint. That can double a short job. A machine that is
  much slower than the trial's ends up in translation for good. ([Since changed.](slow-steps.md))
- Meters that run up to 16 times ahead are not corrected, and make commitment that much dearer until the steps have grown.
- Code that the trial never ran must get through 64 instructions for each nanosecond of the step's patience, within the limit on a step. Slow code, such as a long chase of pointers, may not. The job then fails, and says to raise `--step-limit`.
- A system call counts as 32,768 instructions, so the argument needs each to cost its process 0.5 µs. It cost 11 µs on our VMs, and we have not measured it without one.
- A thread that calls `sched_yield` 17 million times and changes only registers is taken for an endless spin, even if it would end.
- No Intel processor has run any of this.
