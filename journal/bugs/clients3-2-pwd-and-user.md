# `PWD` and `USER` were silently empty

Ids: clients3-2
State: fixed, but for what only installed software reads
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

A Fortran model read `$PWD/tuning_2.txt` and `/scratch/$USER/tuning_3.txt` if they existed. Members 2 and 3 ran on defaults, and `exec` exited 0 with no warning.

## Cause

The session's variables were neither given nor withheld, because installed software reads them everywhere.

## Fix

A job's `PWD` is its folder. `USER`, `LOGNAME`, `HOSTNAME`, `OLDPWD`, `XDG_CONFIG_HOME` and `XDG_DATA_HOME` are withheld like any other variable if the lab's own files or arguments hold that word anywhere.
To hold it refuses nothing. Only to read it does.

## What is left

A model that asks a library for its user, as with `getpass.getuser()`, gets `twinstep`. `TMPDIR`, `PATH` and the session's other variables bring at most a warning. Libraries read those for their own ends, so to fail for them would turn away models that run today, such as that of [break-jail3-1](break-jail3-1-ordinary-logins.md).

## Test

The script `session`. The tester's script, which showed both members wrong, is now refused for `USER`. `check/bugs/clients3-2.sh` shows what is left, and is expected to fail.

## Cost

A model that reads `USER` only for its log needs `--env USER`. A trial in which installed software reads one of those has one more pass.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which is refused. Static Fortran with `getlog`, MPI and Python with xarray ran, though their texts held `USER` and `HOSTNAME`. Nothing was found.
