# Unmodified models

## The problem

Porting a real model to a step function went badly in the study before this work. miniWeather needed about 290 of its 895 lines changed, and lost its NetCDF output.
MITgcm ran only with 85 lines of linker tricks, at a ratio of 3.0. A variable that the port forgets can also get an honest worker blamed. We wanted to take the executable as it is.

## The whole process, or restart segments

There are two things that an unmodified model can offer as its state. One is its whole process, inside [the jail](jail.md). The other is its restart files: run it in
segments, each of which starts from the files of the last. We built the second in its simplest form, on the same jail (73b009e, removed in ab3382f), and ran 1,200 time steps
of MITgcm's gyre both ways. Each figure is one run, with a SHA-256 of every state.

| | Intel, busy | AMD VM, idle | files left |
| --- | --- | --- | --- |
| outside the jail (before and after the others) | 13.3 s, 13.1 s | 17.7 s, 17.7 s | |
| in the jail, in one piece | 14.4 s | 23.4 s | 9 MB |
| the whole process, 12 states | 16.4 s | 24.9 s | 9 MB |
| restart segments, 12 states | 30.6 s | 48.7 s | 94 MB |
| the whole process, 60 states | 19.1 s | 27.3 s | 9 MB |
| restart segments, 60 states | 103.4 s | 161.0 s | 466 MB |

All gave the same final restart file. Each segment repeats the model's start-up, which the jail makes dearer; outside it, the study had measured 6% for 12 segments and 83% for 120.
Segments also repeat the start-up's output, so the lab gets other files than from one run.

miniWeather and our own example write no restart files, so segments cannot run them at all. MITgcm needed a template for its namelist, and our first one was wrong: the model could
not find its restart file, and exited with status 0. Nothing noticed. The whole process would have said that it exited early.

Segments could serve models with threads or MPI, but only in a sandbox that makes real system calls, where runs no longer repeat. So we removed them.

## Counting calls: a stub won over a breakpoint

A step is a number of calls of a function that the lab names. The first version counted them with a hardware breakpoint, which changes no code but stops the process at each call
(e9546ca). The second moves the function's first instructions aside, and jumps to a stub that counts and traps only at zero (e1db862).

| a model with 200,000 time steps of 9 µs, on a busy machine, twice | |
| --- | --- |
| outside the jail | 1.88 s, 1.87 s |
| a breakpoint | 15.0 s, 20.1 s |
| the stub | 1.98 s, 1.98 s |

The stub cannot be used on a function that is under five bytes long or loops back into them, and `program add` then says so. Clock calls are turned into stubs in the same way,
because MITgcm reads the clock dozens of times in each time step.

## Several calls to a step, and no tracking of changed pages

Every step hashes all the memory that is not zero: 9 ms for MITgcm's 42 MiB, against 11 ms for one of its time steps. With 50 calls to a step, that is under 2%.

We did not build hashing of only the pages that changed. Soft-dirty bits were not in our test machines' kernel, containers forbid `userfaultfd` by default, and write-protecting pages costs a stop of
20 to 100 µs for each, where hashing one costs under 1 µs. A model that holds gigabytes and changes little of them pays with longer steps. For 4 GiB, a step's commitment took 0.8 s.

## The real models

Neither model's source was changed, and both were built with `gfortran -O2` against Debian's NetCDF, whose 49 libraries travel with them. miniWeather calls MPI and PnetCDF even in its serial
version. Open MPI and MPICH both start threads in `MPI_Init`, so we linked it with a stand-in of 23 lines that has one rank and writes through NetCDF. The run outside the jail used the same executable.

**Outputs.** All 33 other files of the gyre, and miniWeather's `output.nc`, equal those of a run outside the jail byte for byte. What they print differs only in the lines that report times,
which are zero in the jail.

**Cheats.** Each model ran in two batches with a liar at step 37 and a worker that flips a bit at step 71. All 15 misdeeds were named at their step, in 3 rounds each, and nobody else was blamed. Each piece of evidence
verified with no network in 2.2 to 3.6 s. It is large, 135 MB for the gyre and 110 MB for miniWeather, because it holds the libraries and a whole state.

**Speed: miniWeather met the target of 1.20 in a long batch, and MITgcm did not.** Each row is one batch, on an AMD VM with 8 cores and three coordinators. The bare time is the mean of the ordinary executable on
all the workers' cores at once, before and after the batch. The ratio is the batch's time, to the last download, over twice the bare time of its jobs, shared among those cores.

| model, and bare time of a job | jobs | workers' cores | batch | **ratio** | a run, over bare | slots in use | coordinators, of the ideal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| miniWeather, 19 s | 104 | all 8 | 583 s | **1.19** | 1.12 | 94% | 4.4% |
| miniWeather, 20 s | 28 | all 8 | 177 s | 1.24 | 1.03 | 83% | 4.8% |
| miniWeather, 72 s | 12 | all 8 | 312 s | 1.44 | 1.06 | 74% | 3.8% |
| gyre, 24 s | 60 | 6 of their own | 636 s | **1.30** | 1.08 | 83% | 7.4% |
| gyre, 29 s | 20 | all 8 | 229 s | 1.59 | 1.13 | 71% | 8.4% |
| gyre, 63 s | 12 | all 8 | 296 s | 1.57 | 1.14 | 73% | 5.2% |
| gyre, 67 s | 36 | all 8 | 900 s | 1.50 | 1.19 | 79% | 4.9% |
| gyre, 79 s | 27 | 6 of their own | cut off at 900 s, with 25 accepted | over 1.26 | 1.13 | 90% | 5.1% |

With the breakpoint and the earlier scheduler, the second and fifth rows had been 1.41 and 1.54. Bare times on these VMs varied by 10% from minute to minute.

Two things make the miss. A run of the gyre takes 1.08 to 1.19 times as long as a bare one, where `program check` predicts 1.02 to 1.04 for commitment alone. One known part is its start-up: `strace` counts about 17,000 small
file calls while the model defines its NetCDF files, and at up to 100 µs each on these VMs they take 2 s. Over half are `lseek`, which a stub could answer. The larger loss is idle slots. Admission takes 15 to 20 s, and
a small batch loses most of one more run at its end. That does not explain all of it in the longer batches. We suspected the disk that each attempt sets aside, 4.2 GB where a worker's whole folder held 0.7, but a small model with the same limits ran no slower for it.

We tried that again with the gyre itself, at `cec3aa4`: 40 jobs on each of two VMs, one with default workers and one with `--disk 200GB`. Both had ended 15 jobs after five
minutes. The second ended with a ratio of 1.33. Its slots were 90% in use, and its runs took 1.19 times the bare 36 s. The first VM's bare time rose from 32 to 51 s meanwhile, and we cut it off
at 480 s with 33 jobs, so it has no ratio. In the middle of the batch no core was idle: the workers' own processes took about 7% of the machine, and the coordinators 5%. The modelled scheduler gives such
fleets a ratio of 1.00 to 1.11 for 36 jobs or more. So we now think that the cost of commitment and of the referee on the same cores matters more than idle slots.

## What we got wrong

- **We blamed the breakpoint for MITgcm's slowness.** With it armed, hit or absent, 15 runs of each could not be told apart. The time was in system calls. We replaced the breakpoint anyway, for short time steps.
- **The default limits kept a real model from starting.** With 256 MiB of memory and of files, a job needs 5.2 GB of disk on a worker, and our first VMs had less. `program check` now suggests a limit on memory.
- **glibc has functions named `step` and `advance`.** A model's function of that name, in one of its own libraries, was taken to be glibc's.
