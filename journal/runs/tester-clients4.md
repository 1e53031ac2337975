# A fourth independent test of the clients

The tester wrote none of the code. The part was the lab's commands, the Python client, the HTTP API, and whether a lab's programs give their own answers in the jail.
Everything ran on unchanged programs, as separate processes. The commits were 50c21cca and 97587cfe.

## The finds

Each has a script, which showed it in three runs of three and passed with the trigger left out. In each, the command exits 0. The first ten were found on 50c21cca, and showed in one more run on 97587cfe.
The last two were found on 97587cfe.

| id | what goes wrong |
| --- | --- |
| clients4-4 | A repeated `exec` of a script with `#!/usr/bin/env python3` keeps its old outputs after another virtual environment has been activated. |
| clients4-11 | Members that go on from last night's outputs begin in the same second: 32 had 21 to 25 different ones. So those that seed themselves from the clock share their noise. |
| clients4-1 | After `program add --file data/X`, every job can be told that the lab's own `data` is empty. |
| clients4-3 | The run outside the jail can do the same to a directory into which one of the lab's links leads, with plain `exec`. |
| clients4-7 | So does a directory that the lab may enter but not list. |
| clients4-2 | A job that lacks the trial's `--file` runs on its defaults, if that file was in a subfolder. |
| clients4-10 | A cure of two members lets one lose its result in `/tmp`, with no warning. |
| clients4-9 | `times` returns 0 in every job, so members that seed themselves from it are copies. |
| clients4-6 | `/proc/PID/exe`, with the job's own ID, does not exist. |
| clients4-5 | A batch file's `null` argument becomes an empty one. A file that is named `.`, or named twice, is not given. |
| clients4-12 | A variable with a dot in its name stays at home with no word. `SST_PROXY`, which the trial reads, brings only a warning. |
| clients4-8 | An unaligned datatype's extent, and the position after a short read, are not Open MPI's. The second was known as seen once. |

1, 3 and 7 have one root: a directory's entry does not say whether its other names were noted.

## What held

- **Clients under faults,** on 50c21cca. Three nodes and four workers, one of them a liar, ran for 10 minutes. There were 111 faults: a node killed (39), all nodes killed (15), a node frozen (20) or cut off (19) for up to 8 s,
  and a worker killed (18). No disk was harmed. Three clients ran meanwhile, with outputs of 2.4 MB: a chain of `exec` in which a member needs a cure, a chain of `submit --out` that dropped each earlier night, and Python.
  82 commands were killed and repeated. The tester's own checker made 2,719 comparisons with native runs, and none differed. It reported one mismatch that was planted. Only the liar got verdicts.
- **New programs,** on 50c21cca. About 120 members gave the same files as natively, in Ruby, PHP, Lua, LuaJIT, Octave, gawk with MPFR, Perl, Tcl, SQLite, gnuplot, CDO, ecCodes, OCaml, Free Pascal, Go, Fortran's I/O,
  C++ with both OpenMP libraries, TBB, GSL, FFTW and GMP, and parallel HDF5 and PnetCDF. Node, NCO, PHP's regular expressions and a caught division by zero in Pascal failed by name.
  LuaJIT with its compiler on was right, but one member took 5 minutes for what takes under a second without it.
- **`mpi_f08`.** 17 cases ran with each of the two libraries. They showed clients4-8. A file written through a view with gaps differed from MPICH's again, and its bytes were not looked at.
  A sum over a strided section, which MPICH refuses, ran in the jail.
- **Writing over old outputs that do not travel.** 998 jobs made random calls on such files. The 494 that were accepted equalled native runs.
- **Random folders,** on 97587cfe, with links and given directories. With no `--file` for the trial of `program add`, and no run outside the jail, 1,074 accepted jobs of 96 labs equalled native runs.
  With both, 6 of 927 differed. All six followed `program add --file`, and look like clients4-1.
- **An old token after growth.** An old image of the single node refused Python's write. Python did not fail over to the new nodes, and the command line did. The runbook says to refresh the token.
- **The JSON API** refused an unknown field under four spellings of its content type.

## Leads that there was no time for

- A Python ensemble with h5py, zarr, dask, scikit-learn and numexpr was not compared: its cures outlasted the tester's own limit. GDAL's run gave no answer in time either.
- On a file system that ignores case, a job is told that `Obs.txt` is missing if the lab has `obs.txt`, by the code.
- `srand(clock())` is the same in all members. `getauxval(AT_EXECFN)` is null, and `getppid` is 1, which a model may take for a dead parent.
- `CONDA_PREFIX` and `VIRTUAL_ENV` count as harmless, though installed software may find its data by them.
- A repeated `submit` takes a directory for the same if only a file's executable bit has changed, by the code.
- `exec --out results/night1` makes `results` before the trial, so a model that looks for it finds it.
- `sweep --after` still lets last night's whole output overrule tonight's `--file` of the same name, by the code.
- Not tried: the Go package apart from the command line, Snakemake (only read), Slurm, `--function` (only read), receipts and `verify`.
