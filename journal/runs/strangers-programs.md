# An independent trial of ordinary programs

Someone who had not written twinstep read only the README, [port your model](../../docs/port-your-model.md) and [files](../../docs/ensembles.md),
and then ran programs that nobody had tried before. **All but the last section was seen on 16fb52f.**

Each case is one `twinstep exec` with no token, and nearly all have two or three members. In most, the later members run longer than the first, or take other paths.
Every member was also run natively, and all the files were compared. The programs are Debian 12's, or were written for the trial.
The machine has AVX-512. Several cases at a time shared four cores of a busy host, so the times show only what is far off.

No honest worker was blamed, and twinstep never crashed. No cheat was tried.

## What went wrong, worst first

1. **A time limit comes too early, and the wrong answer is accepted.** The jail's clock moves by 0.1 ms at each reading, so it runs fast for a program that reads it often.
   `glpsol --tmlim 3` finds the optimum of 3115 in 0.3 s at home. In the jail it ran out of time, and its 3114 was accepted. Two loops that watch a time limit
   also stopped early. In all three the first member was the same byte for byte. There is a warning about the clock, but two programs in three get it, and it does not mention limits.
2. **The run outside the jail overwrote a file of the user's.** A Fortran model opened a fixed name in `/tmp`, and wrote to it. `exec` saw that the file existed, and ran the model outside anyway.
   When there was no such file, nothing said that the model's only output would be lost.
3. **Later members differ with no warning, when the first one agrees.**
   - MOPAC, CalculiX and CBC got other digits, other eigenvectors and another search tree. The cause is OpenBLAS's code for AVX-512: with `OPENBLAS_CORETYPE=Haswell` the native results were the jail's.
   - An OpenMP program with a seed for each thread got another sum, because the jail has one core. The documents state this cause and the one before, but `exec` named neither.
   - A folder is listed in sorted order in the jail, and in another order at home.
4. **The program's own name changes**, from `bwa` to `/usr/bin/bwa`. Programs that record their command line write other files than at home. The comparison misses it, because it uses the full path too.
5. **POV-Ray is refused for a false reason**: "it takes some constants for instructions". The differences shown were a date and the home folder. The run with another clock had failed, so the date was not explained.
6. **Programs fail for one small thing**: `alarm`, `capget`, `symlink`, `link`, the `ioctl` with which `cp` tries to clone, an exit status that means success, or address space that is reserved and never used.
   The advice after each is to pass `HOME` with `--env`, which does not help.
7. **One member that cannot run keeps the others from being cured.** `exec` tried scikit-learn's k-means again, failed, and never tried the random forest, which only lacked files.
8. **Small writes are slow, and so is a block that grows by `realloc`.** Large programs wait long for their admission test: two jobs of 0.2 s with 190 MiB of libraries took 31 s, with the four cores to themselves.

Two more things could surprise a scientist. Members that seed themselves all came out the same; `exec` warned of that before, but did not say afterwards that it had happened.
And `psi4 '{a,b}.in' '{a,b}.out'` makes four jobs where two were meant.

## Debian's programs

"Same" means every byte of every member. "Times" means that only printed times, dates or facts about the machine differ. "Cured" means that a later member
failed for want of a file or of memory, and that `exec` ran it again by itself. The cost is a worker's run over a native one, from one `program check` of a longer member.

| program | what happened | cost |
| --- | --- | --- |
| xtb, Quantum ESPRESSO | Last digits differ, with a warning. | |
| Psi4 | Fails without `--env PATH`. With it, cured; last digits differ, with a warning. | |
| MOPAC | **The second member's digits differ, with no warning.** | 2.3, on 0.05 s |
| NWChem | Fails: our MPI has no `MPI_Win_get_attr`. | |
| Open Babel | Cured. A date and the signs of zeros differ from a native run with four threads. | |
| CalculiX | **The second member's eigenvectors differ, with no warning.** | |
| FreeFEM | Cured. Last digits differ, with a warning. | 1.5 |
| Gmsh | Same meshes. A file of preferences is among the outputs. | |
| TetGen, samtools | Only the program's name differs, **with no warning**. | |
| BWA; HMMER | Times, and the program's name. | 0.85; 1.1 |
| minimap2, IQ-TREE, PhyML | Times. | |
| MUSCLE; nec2c | Times. For MUSCLE, which prints the number of cores, twinstep "cannot tell why". | 1.1; 1.4 |
| BLAST; FastTree; Clustal Omega | Same. | 1.3; 1.05; 1.1 |
| RAxML with two threads | Fails after 30 s, in "a loop that can never end". | |
| GLPK | Times. **With a time limit, a wrong answer.** | 1.5 |
| CBC | The same solution by another search, with no warning. | 2.3, on 0.3 s |
| Z3 | Same. | 1.2 |
| CaDiCaL, MiniSat | Fail: they exit with 10 or 20 when they succeed, and no flag accepts that. | |
| POV-Ray | **Refused for a false reason.** | |
| LAME; FFmpeg with x264 | Same. | 2.4; 3.1, both on 0.3 s |
| Ghostscript | The image is the same. The PDF, which holds a date, was cured and differs. | |
| FLAC, SoX, gdalwarp, gdaldem, Source Extractor, Singular, Astropy with h5py | Same. | |
| SWI-Prolog | Same. | 1.3 |
| GAP | Its shell script fails. The executable itself gives the same. | |
| Maxima, R | Fail: they start other processes. | |
| Java; Node.js | Fail, also with their compilers off: on opening `/proc/3`; on `capget`. | |
| SBCL | Fails: it wants memory at a fixed address. | |
| PHP | Fails on a regular expression, which it compiles. Same with `-d pcre.jit=0`. | |
| PyPy | Fails. With `--jit off` the same, but for a warning about `/proc/cpuinfo`. | |
| Numba | Fails: it compiles as it runs. | |
| scikit-learn | Ridge regression is the same, and so is a random forest, once cured. K-means fails: it starts `ldconfig`. | 4.0, on 1.3 s |
| Matplotlib, SymPy | Same, once cured. | 1.2 for SymPy |
| `cp` | Fails on an `ioctl`. | |

## Programs written for the trial

| program | what happened | cost |
| --- | --- | --- |
| OCaml; Rust with threads; Go | Same. | 1.7; 1.15; 2.3, on 0.1 s |
| Haskell | Fails: its runtime reserves 1 TiB. The advice to raise `--memory-mib` cannot be followed. | |
| Fortran 77 with a namelist, a scratch file and direct access | Same. | **24** |
| Fortran that rewinds its standard input, inquires for an optional file, has large arrays on the stack, passes an internal function, or rewrites a restart file 60 times | Same. | |
| Fortran that traps a division by zero | Fails, as at home, and the reason names the place. | |
| Fortran that calls `system('mkdir -p out')`; Python's `multiprocessing` | Fail: they start other processes. | |
| Fortran, C and NumPy that seed themselves | All members are alike, with a warning. | |
| C and Python that watch a time limit | **A wrong answer.** | |
| OpenMP with a seed for each thread | **Another answer, with no warning.** | |
| C++ that starts one thread fewer than there are cores | It starts none and prints 0, with a warning that gives no cause. | |
| C++ with `async` and `filesystem`; with 200 threads, a barrier and exceptions; C that spins on a variable | Same. | |
| C++ and Python with a timeout on a thread; Python with a sleeping thread | Same. | |
| Static C with `logl`, on glibc and on musl | Same. | **15** on glibc |
| C with 1.5 GB of memory, deep recursion, a mapped output file, `-Ofast`, or subnormal numbers, or large copies | Same. Memory was cured. | 2.2 for the copies |
| One call of LAPACK that takes 27 s; a loop of 43 s that misses the cache | Same, after a first member of a millisecond. | |
| C that flushes every line | 3 million lines take 3.3 s at home, and were stopped after 90 s. | **50**, on 300,000 lines |
| C that writes 20,000 small files | Same. | **8** |
| C that grows an array by one element at a time | Same. For 24 MB, `exec` took 139 s against 0.1 s. | **14**, on 2.4 MB |
| C that calls `alarm`; C++ that makes a symbolic link; Python that makes a hard link | Fail on that call. | |
| C that writes a file named `stdout` | The file is mixed with its standard output, with a warning that gives no cause. | |
| Python that globs, lists, imports or tests for files of its own member; with `logging`, `tempfile`, `memmap`, or names with spaces and accents | Same, most of them once cured. | |
| Python that uses the order of `glob` | **Another order, with no warning.** | |
| Python with `shelve`; that prints its encoding; that writes outside its folder | Differ, each with a warning. | |
| Python with a `ctypes` callback | Fails, and is told to turn off a just-in-time compiler that it does not have. | |

## The user's own files

`--out` refused to replace a folder of the user's, and a second `exec` kept a note that had been added to the outputs. A changed input made the jobs run again.
Files stayed as they were when the model wrote to them through a symbolic link, an absolute path, `..` or `HOME`. Only the file in `/tmp` was overwritten.

## Again on 72a7c04

All 119 cases were repeated after the first fixes, the slowest of them with smaller members.

- **Mended:** the three time limits, the file in `/tmp`, the program's name, POV-Ray, `alarm` and `cp`. `exec` now says when members came out alike, and
  that the jail has one core and lists folders in order. The random forest is cured, though that case had not ended when it was stopped after 180 s.
- **New:** a job that makes a file in a folder of `/tmp` that exists at home now fails. The reason says that "a job may write only in its own folder and in /tmp".
- The other programs that failed still do, and MOPAC, CalculiX and CBC still differ. The costs were not measured again.
