# A second independent test of the clients

The tester wrote none of the code. The part was the lab's commands, the Python client, and whether a lab's programs give their own answers in the jail. Everything ran on unchanged programs, as separate
processes. The commits were ace4183, 66b669e, ee6649e and 506ff2a.

## The finds

Each has a script, which showed it in three runs of three and passed with the trigger left out. In each, the command exits 0 with a wrong result. The last column is one more run of each. That of clients2-5 was first changed to accept a job that fails by name.

| id | what goes wrong | found on | on 506ff2a |
| --- | --- | --- | --- |
| clients2-1 | `MPI_Issend` is done before it is received, so a sparse exchange loses particles. | ace4183 | passes |
| clients2-2 | Python's `submit` sends no arguments for `args=map(str, ...)`. | ace4183 | passes |
| clients2-3 | A member that is given its own build of the model runs the lab's. | ace4183 | passes |
| clients2-4 | A given file called `stdout` or `stderr` is missing. | ace4183 | passes |
| clients2-5 | A variable with a short name, such as `CO2`, stays at home with no word, though a `.pyc` or the executable holds it. | ace4183 | passes |
| clients2-6 | An alarm on last night's first member reaches only tonight's first, though all have read it. | ace4183 | passes |
| clients2-7 | `retry` mends only one file of a wrong output that came in a folder, and `report` then says yes. | ace4183 | passes |
| clients2-8 | A `--file` below a linked folder changes where `..` leads from there. | ace4183 | passes |
| clients2-9 | `sendfile` and `copy_file_range` copy nothing, and two `dlmopen`s of a library share its variables. | ace4183 | passes |
| clients2-10 | A file behind a linked folder vanishes once the job has written it. | 66b669e | passes |
| clients2-11 | `retry` keeps the list of files of a wrong output that the model has listed by itself. | ee6649e | shows |

## What held

- **A fuzzer of file calls** made 5 to 44 random calls in each of about 10,000 jobs, on the lab's files, given files and links. About 6,400 were accepted, and their answers and outputs were compared with native runs.
  The others failed by name. It found the open part of clients-14 by itself on ace4183, and no longer on 66b669e. Otherwise it found only clients2-10 and the small differences below.
- **`exec`, repeated.** Inputs were edited, removed and linked at random between runs, outputs were damaged, batches were cancelled or paused, and 96 runs were killed or interrupted.
  After each of 326 exits with 0, all four members equalled native runs. The checker was not itself tried on a planted fault.
- **Nights in place,** on 66b669e. 188 runs were stopped while they saved. After each of 145 exits with 0 the twelve members were on the same day. An `exec` that read the folder in between refused 115 times, and was right the other 7.
- **MPI from Fortran.** 28 cases were compared with the real libraries, with three bindings of Open MPI and two of MPICH.
- **Libraries.** One Python program that uses OpenSSL, five compressors, Pillow, NetCDF, SQLite, SciPy, threads and time zones gave the same files as natively. So did `dlclose` and a new `dlopen`, coroutines,
  exceptions in threads and shared memory, in C++. Thirty functions on `long double`, at 68 edge values and in four rounding modes, differed only in their last digits.

## Small differences, seen once and with no script

These were seen on ace4183 or 66b669e, unless another commit is named, and some may have been mended since.

- `open("d/", O_CREAT)`, `rename("file", "new/")` and `rmdir("d/.")` succeed. So does the rename of a directory onto a file of the lab's that did not travel. `O_CREAT|O_EXCL` follows a dangling link.
- `mmap` ignores a descriptor's access mode. `SEEK_HOLE` is EINVAL. A direct `statx`, `fallocate` or `renameat2` with a flag fails. A clock that does not exist gives a time.
- A linked folder below which a file is given is a directory to `lstat` and `unlink`, and a new file there is saved under the link's name.
- On 506ff2a, in 1,299 more jobs of the fuzzer, `sendfile` and `copy_file_range` wrote to a file that was open for appending, which Linux refuses. The linked folder's new file was still saved under the link's name.
- Open MPI's Fortran `MPI_Info_get` blanks the value if the key is missing, and `MPI_APPNUM` is not set. After a read past a file's end, Open MPI's position is further on.
  MPICH's `ufs:` prefix stays in a file's name, and its `MPI_Get_elements` counts both halves of a pair. A file written through a view with gaps differed from MPICH's, and not from Open MPI's. That was not looked into.

## Leads that there was no time for

- A model that only lists a saved output's folder got no alarm from it. That was seen once, on ee6649e.
  **Since then:** fixed with clients2-11, in 8c6bdd8.
- After the fix of clients2-4, a listing of the folder still lacks a given `stdout`, by the code.
  **Since then:** reproduced and fixed: member 8 of the script `later_members`.
- A file that `exec` guesses for a member is a plain file even if the lab's is a link, so its `realpath` is another.
  **Since then:** reproduced, and fixed for a link that leads to a file in the folder: member 9 of that script. One that leads out of it is still a plain file, if the tried member's is.
- Members of two batches of one `exec`, as after a cure, can begin in the same second, and the warning about equal outputs looks at one batch at a time.
  **Since then:** fixed with [clients3-22](../bugs/clients3-22-large-ensemble-repeats-its-seeds.md).
- If the job of `mon-retry` gets an alarm, `retry mon` says "Submitted" and exits 0, and runs nothing.
  **Since then:** staged with an unresolved job, and fixed ([leads-3](../bugs/leads-3-retry-of-a-spent-retry.md)).
- `verify` seems to refuse the right folder of a batch whose jobs have names such as `.5`.
  **Since then:** staged and fixed ([leads-4](../bugs/leads-4-job-names-with-a-dot.md)).
- Not tried: faults on nodes or workers, the Go package apart from the command line, curl, Snakemake and Slurm.
