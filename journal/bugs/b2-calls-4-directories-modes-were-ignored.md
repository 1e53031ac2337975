# A job could write in a directory that it had made read-only

Ids: b2-calls-4
State: fixed
Found by: the comparison of random sequences of calls with Linux, on 73c1dd27

## How it showed

After `chmod 555 dir`, a user who is not root could still make and remove files there, and could enter a directory with the mode 0. So a script that guards its inputs in this way lost them only in the jail. `truncate` ignored a file's mode, and cut a named pipe. `/dev/fd/N` opened a file against its mode. `faccessat` ignored its flags.

## Cause

`open`, `access` and the calls on names each had a part of the rule, and none had it for the job's own directories.

## Fix

`mayAccess` is the one rule, and a path asks it of each directory from where Linux begins. Root, and a program with no recorded session, may still do anything with a directory.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 16, 160 and 214.

## Cost

One more lookup for each directory of a path, unless the lab is root. That was not timed.

## What else was tried or weighed

The jail walks a relative path from `/`. To test every directory on that way would refuse a program whose working directory lies below a closed one.

## Attempt to break it

An independent tester: A user who is not root ran ten scripts that move, copy, unpack and remove read-only directories. None was worse than on 88c8937c, and one was mended. On both, a copy of a lab's directory of mode 555 is writable, and rm -f of a missing file in /usr is denied.
