# `cd ..` failed in a directory that had been removed

Ids: b2-jail-5
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A script did `rm -r ../case2; cd ..`. Every later relative path failed, and its table had one row of three.

## Cause

A working directory was only a path, to which `..` was appended. For the same reason, a new directory of that name took the place of the removed one.

## Fix

To remove a directory marks its path wherever it is open or a working directory. Such a directory has no entries and no name for `getcwd`, and its `..` leads to its parent, which may be removed too.

## Test

`TestARemovedDirectoryIsEmptyAndStillLeadsUp` in `internal/sandbox/jail/kernel` fails without the fix.
The tester's script passes.

## Cost

`stat` of a removed directory gives a made-up inode, mode and time. A path that goes through one by way of `/proc` is not found.

## Attempt to break it

An independent tester: Made some fifteen kinds of call, and started a shell, in three nested directories that had been removed and made again, with legs of one step and with a dispute. The answers were Linux's, but for listxattr, which is unsupported, and only the liar was blamed.
