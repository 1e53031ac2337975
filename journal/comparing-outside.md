# Comparing the jail with a run outside

**Partly replaced.** Under the rule in "When a difference is a failure", a model that read a clock could never fail. [Experiments now find the cause of each difference](jail-trial.md).

## The problem

`program check` compared the jail only with itself. An independent check found ordinary programs whose results the jail changed, and each passed the check, was
accepted, and was called trustworthy. No dispute can find such a fault, because both workers and the referee share it. The check also reported only
the cost of commitment, and left the start-up out of its warning about slow steps.

## What is compared

The check now does all that a cluster would (9c8c7dd†): a committed run, the answer to a delivery, and the referee's examination. It compares the
output that would be accepted with the files of a plain run.

A plain walk through the steps would have been shorter to write. But a model that rewrites a restart file of 40 MB in each time step fills the trace file, and only a
committed run shows that. It passes with `--every 1` and fails with `--every 3`, and the check now says so. The committed run also gives the whole cost.

The run outside gets **the lab's own environment**, and not the jail's. With the jail's, a model that reads a variable would give the same
wrong answer in both runs. It loses only twinstep's token, and is told to use one thread.

## When a difference is a failure

| option | |
| --- | --- |
| always | Most real models print their timings, so every check would fail, and labs would learn to ignore it. |
| never | A script would go on to submit a night of wrong answers. |
| **when no cause is known** | The causes are a clock, a replaced instruction, or that two runs outside also differ in that file. |

Every difference is shown in any case. The weakness is that a known cause can hide an unknown one: a model that reads a clock is never failed.

`program add` stops only if the lab has described a job. Without one, most programs exit at once for want of arguments, which says nothing of the jail.

## What it said of that check's programs

Each was built with `-O2` (one with `-O0`, and one with `-fno-inline`), and checked at 1, 3 and 20 calls a step.

| program | at all three lengths |
| --- | --- |
| a forgotten `SAVE`; IEEE modules; C++ with exceptions and `longjmp`; FFTW's planner | the same files |
| two Fortran models with `log` in a loop | the same files, and a warning that `rcpps` was replaced |
| `qsort` with ties, which also prints the machine's memory | the same sum; it shows the line with the other size of memory, and fails |
| one that seeds itself; one that prints its speed | a warning, the line that differs, and that runs outside differ too |
| a start-up of 4 s, under a limit of 5 | the same files, and a warning with the limit to give |
