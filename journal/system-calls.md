# No silent answers from the jail

## The problem

The jail answered every call that it did not know with `ENOSYS`, and its clocks stood at zero. Libraries take such answers without a word. glibc's `qsort` asks `sysinfo`
whether it can afford a merge sort, and chose an unstable sort instead: a valid C program printed 2499973.14 for 2569273.03, and two owners agreed on that. FFTW's planner repeats a
trial until the clock has moved, and hung. No dispute can find such a mistake, because everyone makes it.

## Calls

We could have added `sysinfo` and kept the default. But the next such call would be found in the same way, by a wrong result. So the default is now to fail the job with the call's
name (89dd238†). A call escapes that only if it is answered as Linux would, or is on the list `harmless` in `kernel/calls.go`, where each has its reason. The same holds for the
forms of `ioctl`, `fcntl`, `prctl` and `futex`, and for files in `/proc`. A missing file in `/sys` or `/proc/sys` is simply missing, as it may be in any container.

Reading the old answers with that question in mind found more of the kind:

| the jail | the effect |
| --- | --- |
| left the type of a directory's entries unknown | A program that looks for `DT_REG` saw no files. |
| counted a directory's entries by position | A program that removes files while it lists them skipped some. |
| listed every directory in `/tmp` as empty | A program could not find its own scratch files. |
| let a file change behind a shared mapping | The program read old data. It then failed, and since 24aac64 the file and its mapping are kept the same. |
| accepted `alarm` and never rang it | It now fails. |
| did not give the cache's size where OpenBLAS looks (4ac166c†) | OpenBLAS printed a warning into every job's `stderr`. |

The price is that a program fails on a call whose refusal it would have survived. We tried 34 of Debian's commands and 8 programs of our own. Perl, SQLite, OpenSSL, NetCDF with HDF5, LAPACK and
OpenMP on one thread gave their usual output. `xz` failed on `pipe2`, `gpg` on `link`, `node` on `capget`, `gdb` on `/proc/self/fd`, and a profiled build on `setitimer`.

The machine claims 64 GiB of memory, and not the job's limit. Otherwise `--memory-mib` would decide which sort `qsort` uses.
