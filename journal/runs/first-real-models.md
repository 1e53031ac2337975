# MITgcm and miniWeather, run unmodified for the first time

These runs followed [the decision to keep the whole process](../unmodified-models.md). Delivery, steps and MPI have all changed since.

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
