# What real programs cost in the jail

## The problem

A run on a worker should take at most 1.10 times the processor time of a native run on one core, or 1.25 for Python. We took ten programs that know nothing of twinstep, from Debian and from their authors. Three
did not run at first. GROMACS wants `rdtscp`. NumPy and cdo load a library whose segments are aligned to more than a page, which the trial did not notice (both 24aac64). Then two were far too slow.

## The result

This is all the processor time that real workers used for a job, with checkpoints and delivery, over that of a native run. The native runs took 7 to 17 s, on a Zen 5 virtual machine with a load of 25 to 55 on 32 cores. The same run
varied by half from one minute to the next. So the native run and the job ran **at the same time on the same cores**. They then share the cache too, and an idle machine may differ.

Each figure is the median of three jobs, after the first. The later ones come from `measure/cost.py --together`, and the earlier ones from a script that was not kept, so a few points between the columns mean little. Figures in bold miss the target.

| | at 3d69304 | at 83ecea6 | its range | the jailed process alone | files that differ from a native run's, as the check said beforehand |
| --- | --- | --- | --- | --- | --- |
| LAMMPS | **1.16** | 1.03 | 1.02 to 1.03 | 1.00 | times in its log |
| GROMACS (`gmx_mpi`) | **1.55** | **1.26** | 1.23 to 1.41 | 1.22 | the trajectory, because of `rsqrtps`; times and the hardware in its log |
| cdo | **1.21** | 1.06 | 0.92 to 1.06 | 0.93 | none |
| NumPy | 0.96 | 0.70 | 0.68 to 0.72 | 0.60 | none |
| SWM in C | **1.21** | 1.02 | 1.01 to 1.03 | 0.99 | printed times |
| SWM in Fortran | **1.14** | 1.00 | 0.98 to 1.08 | 0.97 | printed times |
| MITgcm's gyre, stripped | **1.16** | 1.04 | 1.03 to 1.08 | 1.00 | printed times |
| miniWeather, linked to Open MPI | 1.06 | 1.06 | 1.05 to 1.06 | 1.01 | printed times |
| OpenMP, four threads | 1.06 | 0.94 | 0.88 to 0.97 | 0.90 | none |
| a model that runs until it converges | 1.04 | 1.03 | 1.03 to 1.04 | 1.01 | none |

For a long time we could not explain the first column. One build of SWM gave 1.00 on one core and 1.35 on another at the same moment, and we blamed the placement of its pages. The cause that we found is
[the fault on `rdtsc`](time-stamp-counter.md), whose cost depends on what else the host's core is doing. GROMACS still misses the target, presumably for its `rsqrtps` (below). NumPy is faster in the jail because freed memory is kept.

At 3d69304, `TestRealPrograms` named a liar and a one-off flip at their steps in all ten, and verified the evidence with no token. CI runs it on the six that are Debian's or ours, and on a Fortran model with MPICH, in 80 to 100 s.
Once, at 96d11e2 on four overloaded cores, it waited two minutes in vain for the verdict on NumPy's liar. We [did not find out why](cost-of-system-calls.md#a-wrong-guess). None of the 16 later runs did that, and none of 420 flipped bits made NumPy run long.

### In turn, at 3e35aad

We then ran `cost.py` without `--together`, with all ten side by side on three cores each of an otherwise idle VM. **By this method six miss the target.** The rounds differ by more than the misses, except for SWM in C, MITgcm and GROMACS,
which are over it in every round. We do not know whether sharing a core hides a real cost, such as more use of the cache.

| | median | each round | the jailed process alone |
| --- | --- | --- | --- |
| LAMMPS | **1.19** | 1.36, 0.74, 1.19 | 1.15 |
| GROMACS | **1.66** | 1.69, 1.11, 1.66 | 1.56 |
| cdo | 1.06 | 1.10, 0.90, 1.06 | 0.90 |
| NumPy | 0.89 | 1.23, 0.87, 0.89 | 0.75 |
| SWM in C | **1.14** | 1.20, 1.14, 1.11 | 1.10 |
| SWM in Fortran | 1.07 | 0.87, 1.07, 1.11 | 1.04 |
| MITgcm | **1.16** | 1.36, 1.16, 1.14 | 1.07 |
| miniWeather | **1.12** | 0.96, 1.42, 1.12 | 1.06 |
| OpenMP | 0.90 | 0.97, 0.79, 0.90 | 0.87 |
| a model that runs until it converges | **1.101** | 1.10, 1.08, 1.23 | 1.07 |

## Freed memory: zero it and keep it

NumPy takes a temporary array from the system and gives it back, several times in each pass of a loop. The jail returned those pages to the host, and a fault on shared memory is dear.
These four ran at the same time on one core:

| `heat.py`, 10,000 steps | processor time | page faults | stops |
| --- | --- | --- | --- |
| native | 16.7 s | | |
| return the pages to the host, as before | 31.2 s | 2,900,000 | 17,600 |
| **write zeros over them, and return them if they are still zero 6 s later** (24aac64) | 13.2 s | 7,100 | 17,300 |
| tell glibc's `malloc` to keep its memory, by two variables (never committed) | 9.1 s | 5,400 | 3,400 |

The variables are faster still, and we did not take them. With them, a large new array holds old data where a native run gets zeros, and old Fortran often relies on those zeros without knowing it.
They would also help only glibc. On cdo the three ways were within 2% of each other.

## `rsqrtps`: leave MXCSR alone

GROMACS has four `rsqrtps` in its inner loop, and [the jail replaces each](approximate-instructions.md) by a division. To keep that from raising exceptions, the stub changed MXCSR and changed it back. We had measured
`ldmxcsr` as cheap, in a loop of logarithms. Here, on Zen 5, it was nearly the whole cost. We also suspected the far jumps to the stubs, and were wrong.

| GROMACS, in single runs | over native |
| --- | --- |
| change MXCSR every time (before) | 2.5 to 2.9 |
| just divide, which is wrong for zeros (never committed) | 1.04 |
| check the operands and MXCSR, and divide if both are ordinary (never committed) | 1.36 |
| **check only the operands** (329c9ca) | 1.29 |

The quick way can raise the flag for an inexact result, and follows the program's rounding mode. Both are the same on every machine. **This still misses the target**, by more in the table above. The check adds about 12 instructions to each `rsqrtps`.

## What we left

- **Each system call stops the process.** [A program that makes one every 100 µs](cost-of-system-calls.md) will miss the target.
- **Loading** takes about a second for each 100 MB of libraries, nearly all for decoding their instructions. A worker pays that once for each slot and program, and it is not in the table above.

## Helper commands

`import pandas` runs `uname -p`, so it failed. Other processes are out of reach, but the child of a `vfork` runs in its parent's memory. So the jail follows it as far as its `exec` (56c935f). If the command is `uname`, `lscpu`
or `fc-list`, the jail answers as a machine that lacks it, which those libraries expect. Any other command fails the job, and the reason now quotes it. An error from every `vfork` would have been
one line, but then a model whose `system("mv ...")` did nothing would be accepted. Our first version had that very fault: R's child gave up before its `exec`, and R carried on. Now such a child fails the job too.

## Programs that nobody listed

We then tried about 30 more with `program check`, most of them only as far as a short trial. These run: SQLite (also with its write-ahead log), Perl, Ruby, Lua, Tcl, Bash, Octave, PARI, bc, gawk, jq, gnuplot, Graphviz, ngspice, ImageMagick, NCO
with `--no_tmp_fl`, xz, zstd, sort, ripgrep (Rust), a Go program, parallel HDF5, and Python with SciPy, pandas, xarray, mpi4py and a pool of threads. They needed writable shared mappings, `epoll`, the renaming of directories,
`link` followed by `unlink`, and a few calls that only ask. We did not hold them to the target, and short Python jobs miss it: with 1 to 1.4 s outside, mostly imports, they take two to three times as long.
SQLite on a database of 3 million rows, with 138,000 stops, took ten times as long, and [now takes twice as long](cost-of-system-calls.md).

R does not run, because it runs `sh` as it starts. Python's `asyncio` did not at first, for want of `socketpair`. Matplotlib runs, but writes another list of fonts into the job's folder, which `program check` cannot explain.
