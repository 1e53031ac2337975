# Python's `realpath` did not follow `/proc/self/fd/N`

Ids: break-jail8-4
State: fixed
Found by: an independent tester of the jail's last fixes

## How it showed

Member 2 asked for the real path of an open file in that way. It printed `3` for `field`, and `exec` exited 0, on 001cbb4a as at 50c21cca.

## Cause

A twin of [break-jail8-2](break-jail8-2-realpath-of-own-executable.md). `lstat` described the file, so Python never read the link.

## Fix

`lstat` says that it is a link wherever `readlink` follows it.

## Test

`TestTheLinkToAnOpenFileIsOneForLstat`. Without the fix: `lstat gave the mode 100644`. The tester's script passes, and is `check/bugs/fixed/realpath-of-proc-self-fd.sh`.

## Cost

Each `lstat` resolves its path twice. That was not measured.

## Attempt to break it

An independent tester, on ecb9f614, compared 96 answers of Python with a native run's, for seven kinds of descriptor under `/proc/self/fd`, `/proc/PID/fd` and `/dev/fd`. Those for a file or directory with a name are right, also after a rename.
Those for other descriptors are wrong, as at 50c21cca: [break-verify8-2](break-verify8-2-more-links-in-proc.md).
