# Files in the lab's home directory were still said to be missing

Ids: break-jail-2
State: fixed. The fixes below were replaced by [the lab's session](../the-labs-session.md), which closes what they left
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

That still missed a program that drops the slash, by `realpath` or `chdir`, and a file with a dot that the trial looks for too.

**The third fix** remembers that a program has gone to its home, or opened it, and takes the paths that start there as made from `HOME`. `/etc/passwd` gives the same
directory as `HOME`. Of the paths with a dot that the lab has, only directories, empty files, those in `~/.cache` and [netCDF's files about the network](break-jail3-1-ordinary-logins.md) may be missing. To fail for those would turn away every Python whose user has a `~/.local`.

That still missed `realpath`, after which the path was the folder's own, byte for byte. To drop the first fix's condition was built and run. It failed a member that made `./data`, because the lab had a `~/data`.

**The fourth fix** replaces the slash. A job's `HOME` is `/twinstep-home`, which is its folder under a second name, as a bind mount would give it. It is no link, so `realpath` leaves it alone, and what a model writes to `~` is still its output.

That left the folder's directories, which also seemed to be in the home, though their files did not ([clients3-10](clients3-10-home-is-the-folder.md)).

**The fifth fix** hides them, by the rule of [break-jail4-2](break-jail4-2-home-changes-the-folder.md#fix). A model may still make such a directory in `~` for its outputs.

## What is left

Once a job has done that, the two are one directory, and what it writes in `./data` is in `~/data` too. The job has one tree of outputs. To fail the `mkdir` by name instead was built and run.
That stopped the member of `check/bugs/home-shares-new-directory-with-folder.sh`. It also failed one that only writes `~/data/r` and reads it back, which is right today. It was undone.
A directory with a dot that the trial looks for, such as Python's own packages in `~/.local`, is still said to be missing.

## Test

The script `home_files`. Without the fix: `got exit status 0, want exit status 3`. A part of `unnamed_settings` is for the second fix, and has the tester's case below.
Its members 8 to 10 and `.basinrc` are for the third, and it failed at member 8 without that. The script `session` has `realpath`, and the earlier script for that no longer succeeds in `exec`. The script `home_apart` is for the fifth, and failed at member 2 without it. So does `check/bugs/fixed/home-lacks-folders-directory.sh`. `check/bugs/home-shares-new-directory-with-folder.sh` shows what is left, and is expected to fail.

## Cost

For such a model, workers get checksums of all the names in the lab's home. If it looks in its own folder for a name that only the home
has, it fails by name until the lab gives `--env HOME` or `--hide`. With the second fix they get those checksums for every model, and one that prints `HOME` shows another path.
With the third, a lab whose libraries read a file such as `~/.ncrc` must give `--env HOME` or `--hide`.

## Attempt to break it

An independent tester, on 4a34a63, reran the reproduction, which passes. A C model that looks for `$HOME/two` failed by name. One whose argument
`cfg/2` names a file below `$HOME`, after a trial with `cfg/1`, was silently told that it is missing, with only the warning about `HOME`. That is among the cases that are still open.

The second fix: an independent tester, on e68189ea, reran the reproduction, which passes, and read the change. With a home of nine usual names, none of 15 programs was
turned away for it, NetCDF and numpy among them. No new way to miss a file there was tried.

The third fix: the same tester, just after c21428b5, only confirmed its cost. With a line in `~/.ncrc`, NetCDF in Fortran and in Python is refused by name, and ran at ace4183.

Another independent tester, on 52313435, ran models in C, Fortran, MPI and Python with a usual home. netCDF and pyenv [were turned away](break-jail3-1-ordinary-logins.md).
The parts about `chdir` and `/etc/passwd` were only read.

The fourth fix: an independent tester, on 707707ae, made, listed, entered and removed directories below the resolved home, with the native answers. A relative path to the home failed: [break-jail4-1](break-jail4-1-relative-path-to-the-home.md).

The fifth fix: an independent tester reran its script on 94cc51f5, and attacked it together with [break-jail4-2](break-jail4-2-home-changes-the-folder.md#attempt-to-break-it).
