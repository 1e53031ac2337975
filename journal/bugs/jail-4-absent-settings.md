# The lab's variables and home directory were silently absent

Ids: jail-4
State: fixed. The fixes below were replaced by [the lab's session](../the-labs-session.md), which closes what they left
Found by: the review of 7d183a9, of the jail

## How it showed

Member 2 printed `drag 1.0, has its own settings: False` for `drag 2.5, has its own settings: True`.

## Cause

A job gets only the variables that `--env` names, and its home is its folder. A variable that the model's files mention brought only a
warning, and one whose name is built at run time brought none.

## Fix

No value travels unless the lab has named it. `exec` and `program add` refuse, with exit 2, if a variable is set here and the lab's own
files or arguments mention it. That includes a part such as `"_DRAG"`. A job that looks in its home for a name with a leading dot,
which the lab's home has, fails by name.

A first form of the fix refused a Fortran model because its file held a path with the word `bugs`, which was also a variable. So a name
in small letters counts only as a whole string.

It also refused every static executable while `PRIVATE` was set, because the C library holds `GLIBC_PRIVATE`. That no longer counts
(`TestTheVersionsOfTheCLibraryMentionNoVariable`).

A program reads a variable with no system call, so that fix could not see it. A name of which no part is in the lab's files was silently absent.

**The second fix** makes the reading visible. A job gets the names of the lab's other variables, each followed by a page that it may not touch, where the value
would be. `getenv` finds the variable, and the first use of its value fails the job by name. The trial may touch those pages, and is then run again without
the variables that it read. `exec` refuses if one of them is known to no installed software, since it must be the model's own setting. Variables that every login has are left out.

That fails for a program that copies its whole environment when it starts, as Python does. A decoy variable shows that, and the job then gets no names. And
a variable that installed software read in the trial still brought only a warning.

**The third fix** is for both. The first module that Python loads travels with a few more lines (`home/python.go`), which tell the jail of each name that
`os.environ` lacks. The jail hides the withheld variables only while Python copies, so `getenv` in its libraries is watched too. A `sitecustomize` would not run with `-I` or `-S`.

`exec` now refuses for any variable that the trial reads, whoever reads it, unless it is on a list of those about speed, terminals and the network.

**The fourth fix** gives those lines to a Python that another program embeds, and others to Python 2.7's `os`. They also tell the jail when the model goes through `os.environ`, as `dict(os.environ)` does.
A member that does so fails by name if the trial did not, as one in C does.

## What is left

The trial too may make a copy, as Go always does, or go through the list. So does a Python that has its modules in an archive. What it
then does is ordinary computing on its own memory. The only safe courses are to send every value, or to refuse every such model.

A way between those was built and run for Python. Its copy got a stand-in key for each withheld name, which has that name's hash, and tells the jail when it is compared with it. That caught `check/bugs/copied-environment.sh`.
But it crashed a model that saves its variables with `yaml.safe_dump`, and refused one that only sets such a name in its copy. Both run today. A copy with names in small letters still missed the value silently. It was undone.

To refuse for the variables on that list was built and run. A script that only imports NumPy was turned away for `OMP_NUM_THREADS`, `OPENBLAS_CORETYPE` and `PYTHONUNBUFFERED`.
So they still bring only a warning.

## Test

The script `own_answer`. Without either half: `got exit status 0, want exit status 2`, or `3`. In the reproduction `exec` exits 2, and
names `PACIFIC_DRAG`.

The script `unnamed_settings` is for the second fix. Without it: `got exit status 0, want exit status 3`. The tester's script in C passes.

The script `python_settings` is for the third fix, and failed in the same words. The end of `unnamed_settings` has a variable that the C library reads.
The script `other_pythons` is for the fourth, and failed in the same words. Its part for Python 2 needs one, and was run with 2.7.18.
`check/bugs/copied-environment.sh` and `jail-4-tuning.sh` show what is left, and are expected to fail.

## Cost

A lab that has such a variable set, and does not need it, must unset it. Workers get checksums of the names with a leading dot in the
lab's home.

With the second fix they learn the names of up to 1,024 of the lab's variables. Each takes 8 KiB of a job's memory, and a trial may need one more run. A member that
copies its environment fails by name if the trial did not copy it.

With the third fix, a lab that has `PYTHONPATH` or the like set must give `--env` or unset it, even if its model ran without. Python compiles one small module at each start.

## Attempt to break it

An independent tester, on 9232a38, ran Fortran, static and not, and Python, with the 16 variables of a usual login. None was refused. A
variable called `T` has even a small executable refused, and so has `NAME` if a comment holds that word. Files in the home directory
were still silently absent: see [break-jail-2](break-jail-2-home-files.md).

The second fix: an independent tester, on e68189ea, reran the reproduction, which passes, and ran 15 programs in C, C++, Fortran, Rust, Go, Python and Perl with about 80 variables of a cluster's login.
The second fix turned none away that ace4183 ran. The first does: [break-jail2-5](break-jail2-5-what-a-trial-left.md). A short name that the trial reads was lost: [break-jail2-2](break-jail2-2-short-variable-in-the-trial.md).

The third fix: the same tester, just after c21428b5, ran 13 of those programs again, and one with SciPy and NetCDF. None was newly refused. Of 15 members in Python that use `os.environ`, the eight that look a withheld name up
failed by name. `os.environ.copy()` and `posix.environ.get` silently lack it, as said above of copies. One that pickles `os.environ._data` now fails. `NETCDF` being set refuses a script that holds `NETCDF3_CLASSIC`, by the first fix.

Another independent tester, on 52313435, ran models in C, Fortran, MPI, Python, NumPy, pandas and netCDF with about 100 variables set by hand, as a desktop, conda, modules, Slurm and CI set them.
That found [new refusals of ordinary models](break-jail3-1-ordinary-logins.md), [two silent misses](break-jail3-2-two-variables-missed.md) and [a third](break-jail3-3-many-variables.md). The reproduction passes with the fixes for those.
A later member's reading was caught in a venv and in pyenv's 3.6 and 3.13, but not in 2.7. `PYTHONPATH`, `PYTHONHASHSEED`, `PYTHONUTF8` and `PYTHONIOENCODING` now need `--env`.
As at ace4183, a static executable is refused for `TZ`, `FC`, `LD`, `CPATH`, `LIBRARY_PATH` and `NLSPATH`, which its C library seems to mention. No real conda or Slurm was used.

The fourth fix: an independent tester, on 707707ae, ran pandas, xarray, netCDF4 and matplotlib with a usual login. None was newly refused. A later member that calls `urllib.request.getproxies` now fails by name, since that goes through all variables.
The parts for Python 2 and an embedded Python were only read.
