# `PWD` and `USER` were silently empty

Ids: clients3-2
State: fixed. The fixes below were replaced by [the lab's session](../the-labs-session.md), which closes what they left
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

A Fortran model read `$PWD/tuning_2.txt` and `/scratch/$USER/tuning_3.txt` if they existed. Members 2 and 3 ran on defaults, and `exec` exited 0 with no warning.

## Cause

The session's variables were neither given nor withheld, because installed software reads them everywhere.

## Fix

A job's `PWD` is its folder. `USER`, `LOGNAME`, `HOSTNAME`, `OLDPWD`, `XDG_CONFIG_HOME` and `XDG_DATA_HOME` are withheld like any other variable if the lab's own files or arguments hold that word anywhere.
To hold it refuses nothing. Only to read it does.

That left a model that asks a library for its user, as with `getpass.getuser()`, and got `twinstep`. To withhold `USER` if the lab's files hold `getuser` was built.
It turned away the script `ordinary_shells`, whose second member asks and makes no use of the answer. It was undone.

**The second fix** uses the second run of [times-2](times-2-only-a-later-member-compares.md). If `exec`'s trial ran to its end and never read `/etc/passwd`, a member that does read it runs again under another name.
It fails by name unless its outputs are the same. With `--env USER` or `--env LOGNAME`, that file now has the lab's name.

## What is left

If the trial asks too, or is stopped before its end, a job gets `twinstep`. Only the trial's comparison with a native run can show that. To run every such job twice was built and run.
It turned away a Fortran model that puts `getlog` in a comment above its results, which runs today.

`TMPDIR`, `PATH` and the session's other variables bring at most a warning. To withhold `TMPDIR` as `USER` is was built and run. It turned away a static Fortran model with a scratch file, and a Python one that gives it to `tempfile`. Both are right today.

## Test

The script `session`. The tester's script, which showed both members wrong, is now refused for `USER`. The second fix has the end of the script `home_apart`, and `check/bugs/fixed/user-name-asked-by-later-member.sh`, which printed `member 2 has twinstep, and ada at home` without it.
`check/bugs/user-name-printed-by-later-member.sh` shows what is left, and is expected to fail.

## Cost

A model that reads `USER` only for its log needs `--env USER`. A trial in which installed software reads one of those has one more pass. With the second fix, a later member that is the first to ask for its user takes twice as long.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which is refused. Static Fortran with `getlog`, MPI and Python with xarray ran, though their texts held `USER` and `HOSTNAME`. Nothing was found.

The second fix: an independent tester, on 94cc51f5, ran members that look up their user and read three clocks. They were accepted, also through disputes.
A later member that is the first to call `shutil.make_archive` now fails by name, since a tar file holds its owner's name. It ran at 50c21cca, with the wrong name in it.
