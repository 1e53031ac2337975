# Moved directories got new times

Ids: b2-jail-2
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A script renamed the parent of day1 to day12, and took the newest with `ls -t`. It got day 9.

## Cause

A rename makes each directory anew, in order of name. It kept the inode and the mode, and not the times.

## Fix

The times of each are noted before its entries move, and set afterwards. As in Linux, only the renamed directory itself gets a new ctime.

## Test

`TestMovedDirectoriesKeepTheirTimes` in `internal/sandbox/jail/kernel` fails without the fix.
The tester's script passes.

## Cost

A job that renames a directory leaves other times on it than under jail 10.

## Attempt to break it

An independent tester: Moved a tree with a read-only directory, one dated zero, one of the lab's and an open hard link, through legs of one step. Times and modes were as in Linux.
