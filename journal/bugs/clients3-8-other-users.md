# `~colleague/file` silently did not exist

Ids: clients3-8
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

Member 2 expanded `~bin/...`, was told that there is no such user, and ran on its default. `exec` exited 0.

## Cause

The jail's `/etc/passwd` has one user, so that the lab's names need not travel.

## Fix

A search for that one user ends at its line. Any other reads on to the file's end, and that fails the job by name.

## Test

The script `session`. The tester's script is refused.

## Cost

A program that lists all users, or looks for one in vain, needs `--hide /etc/passwd`.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which is refused. `getpwuid` for the job's own user, `getlogin` and `cuserid` still ran. The cost is real: `getpwnam` of the name that `--env USER` gives is newly refused, even if its result is not used.
