# A repeated `exec` kept its outputs after a setting had appeared

Ids: clients3-3
State: fixed, but for names that are short or in no file
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

After a finished `exec`, the lab exported `GFORTRAN_CONVERT_UNIT`, made `~/.modelrc`, or made a file in `/tmp` that member 2 looks for. Each time the same command said that it already had the outputs.

## Cause

The memo did not keep what jobs had been told of variables, the home directory and `/tmp`.

## Fix

It now keeps checksums of the names of all three (`execbeside.go`). At first it kept the names, and a job that was given the whole folder of outputs was then refused for mentioning them. A new variable is refused if any file of the program names it, installed software too. All members run again if a path appears that a trial sought in the home directory,
or a name there or in `/tmp` that the lab's own files or arguments hold.

## What is left

A new name that is built at run time, or has under five letters, is not noticed. Only the job knows that it asked, and its result has no place to say so. To count every new name would cost a night for each new login, since each brings new variables and files in `/tmp`.

To refuse the repeat for every new variable, as if a job had read it, was built and run. `check/bugs/repeat-misses-new-variable.sh` then passed. But the same command was also refused for each of `TMUX`, `STY`, `SLURM_JOB_ID`, `INVOCATION_ID` and `SUDO_USER`,
so a night could not be taken up from `tmux`, `screen`, a batch system or a service. Two tests of what works today failed. No list of such names can be whole, so it was not kept.

## Test

The script `settings_since`. Without the fix: `got exit status 0, want exit status 2`. The tester's three cases pass. `check/bugs/repeat-misses-new-variable.sh` shows what is left, and is expected to fail.

## Cost

The memo holds those checksums. A repeat with a new variable reads the program's files once more, and may be refused for one that a library names and never reads. One under a locale with another encoding runs all members again.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes. The cost is real: a Fortran command that had ended in `C.UTF-8` was refused for `LANG` when it was repeated in `en_US.UTF-8`, in which a new one runs.
