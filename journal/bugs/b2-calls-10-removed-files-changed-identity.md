# A removed directory or named pipe got another mode or inode

Ids: b2-calls-10
State: fixed
Found by: a reading of the kernel, while the comparison of random calls was written

## How it showed

`fstat` of an open directory gave another inode and the mode 755 after `rmdir`. `fchmod` of a named pipe did nothing.

## Cause

Both were described by their path, which had gone.

## Fix

The mark of a removed directory keeps its inode and mode. An end of a named pipe has its file's name, and follows renames and removal as any open file does.

## Test

`TestRandomCallsAreAnsweredAsInLinux` compares `fstat` after removals. Seed 196 fails when the fix for directories is taken out. That was not tried for named pipes.

## Cost

The longest path of a directory that can be removed while in use is some 20 bytes shorter.

## What else was tried or weighed

The table of modes could hold them, but two removed directories can have one path.
