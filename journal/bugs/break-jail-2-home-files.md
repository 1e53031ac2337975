# Files in the lab's home directory were still said to be missing

Ids: break-jail-2
State: fixed for paths that begin with HOME; for others, if the lab's own files speak of a home directory
Found by: an independent tester of the jail

## How it showed

Member 2 looked for `~/basin2.cfg`, was told that it does not exist, and was accepted.

## Cause

The fix of jail-4 covered only names with a leading dot, and of those only the ones that the trial had not looked for.

## Fix

If one of the lab's own files holds `HOME`, a tilde as a path, or `home()`, every name in its home counts. So does one that the trial
looked for, if those files hold that name. A name that the trial wrote does not.

A job's home is its folder, so the jail cannot tell `~/data` from `./data`. Without that condition it would turn away models that have
nothing to do with the home directory. So these were still silent: a name with no dot that only installed software, or a file given with
`--file`, looks for; a name that the trial looked for and that is built at run time; and a listing of `~`.

**The second fix** lets the jail tell them apart. A job's `HOME` is its folder with one more slash in front, which means the same, and which C, Fortran and
Python's paths leave alone. A job fails by name if it lists that directory, or uses a path in it whose first name the lab's home has. It may use one that
the trial used, if that is missing at home too or begins with a dot (`home/away.go`).

The first fix remains for a program that drops the slash, by `realpath` or `chdir`. If only installed software does that, a name with no dot is still silently missing. So is a
file with a dot that the trial looks for too, unless the lab's own files name it. To fail for that would turn away every Python whose user has a `~/.local`.

## Test

The script `home_files`. Without the fix: `got exit status 0, want exit status 3`. The last part of `unnamed_settings` is for the second fix, and has the tester's case below.

## Cost

For such a model, workers get checksums of all the names in the lab's home. If it looks in its own folder for a name that only the home
has, it fails by name until the lab gives `--env HOME` or `--hide`. With the second fix they get those checksums for every model, and one that prints `HOME` shows the slash.

## Attempt to break it

An independent tester, on 4a34a63, reran the reproduction, which passes. A C model that looks for `$HOME/two` failed by name. One whose argument
`cfg/2` names a file below `$HOME`, after a trial with `cfg/1`, was silently told that it is missing, with only the warning about `HOME`. That is among the cases that are still open.

The second fix: Not yet made.
