# Some paths in `/proc` are links at home and not in a job, or the reverse

Ids: break-verify8-2, a twin of break-jail8-4 and break-jail8-5
State: fixed
Found by: an independent tester of the jail's last fixes

## How it showed

A later member was accepted with other answers than at home. For a pipe, a removed file and `/dev/null`, `/proc/self/fd/N` is no link, so `realpath` returns it as it is.
`lstat` calls `/proc/self/` and `/proc/self/fd/03` links, and `samefile` says that `/proc/self` is not `/proc/PID`. At 50c21cca each of these answers was wrong too, but for `/proc/self/`, which was missing. No real model was seen to ask.

## Cause

The jail has a target only for a descriptor with a name. It cleans a path before it asks whether that is one of its links, and makes up an inode from each spelling.

## Fix

522df4ae gives each descriptor the target that Linux gives, such as `pipe:[N]`, `/dev/null` or `PATH (deleted)`. Each directory of the process has one name inside the kernel, and so one inode.
A slash or a dot at the end follows the link, and a number with a leading zero names nothing. The code is `kernel/proc.go`.

At home a standard stream could be any file. Its link leads to `/dev/stdout` or the like, by which the program can open it again.

## Test

`check/bugs/fixed/proc-links-of-pipes.sh` now passes. The script `proc` compares 31 lines of answers with a native run's.
