# What real programs cost in the jail

## The problem

A run on a worker should take at most 1.10 times the processor time of a native run on one core, or 1.25 for Python. We took ten programs that know nothing of twinstep, from Debian and from their authors. Three
did not run at first. GROMACS wants `rdtscp`. NumPy and cdo load a library whose segments are aligned to more than a page, which the trial did not notice (both 24aac64). Then two were far too slow.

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

The quick way can raise the flag for an inexact result, and follows the program's rounding mode. Both are the same on every machine. **This still misses the target.** The check adds about 12 instructions to each `rsqrtps`.

## What we left

- **A stop costs 26 µs on one core of this virtual machine, and 71 to 85 µs if the process and its parent are on different cores.** Half of the 26 is for making `rdtsc` fault. To pin the two together, the confined
  child would need `sched_setaffinity`, which can reach any process of the same user. None of the ten makes enough calls to justify that. A program that makes a call every 100 µs will miss the target.
- **Loading** takes about a second for each 100 MB of libraries, nearly all for decoding their instructions. A worker pays that once for each slot and program, and it is not in the table below.

## Helper commands

`import pandas` runs `uname -p`, so it failed. Other processes are out of reach, but the child of a `vfork` runs in its parent's memory. So the jail follows it as far as its `exec` (56c935f). If the command is `uname`, `lscpu`
or `fc-list`, the jail answers as a machine that lacks it, which those libraries expect. Any other command fails the job, and the reason now quotes it. An error from every `vfork` would have been
one line, but then a model whose `system("mv ...")` did nothing would be accepted. Our first version had that very fault: R's child gave up before its `exec`, and R carried on. Now such a child fails the job too.

## Programs that nobody listed

We then tried about 30 more with `program check`, most of them only as far as a short trial. These run: SQLite (also with its write-ahead log), Perl, Ruby, Lua, Tcl, Bash, Octave, PARI, bc, gawk, jq, gnuplot, Graphviz, ngspice, ImageMagick, NCO
with `--no_tmp_fl`, xz, zstd, sort, ripgrep (Rust), a Go program, parallel HDF5, and Python with SciPy, pandas, xarray, mpi4py and a pool of threads. They needed writable shared mappings, `epoll`, the renaming of directories,
`link` followed by `unlink`, and a few calls that only ask. We did not hold them to the target, and short Python jobs miss it: with 1 to 1.4 s outside, mostly imports, they take two to three times as long.

These do not run: R, which runs `sh` as it starts, and Python's `asyncio`, which wants `socketpair`. Matplotlib runs, but writes another list of fonts into the job's folder, which `program check` cannot explain.

