# `realpath("/proc/self/exe")` silently failed

Ids: break-jail8-2
State: fixed
Found by: an independent tester of the jail's last fixes, on d7e9bb40

## How it showed

Member 2 looked for its data beside that path, ran on its defaults, and `exec` exited 0. So it was at 50c21cca.

## Cause

A twin of [clients4-6](clients4-6-proc-by-own-pid.md). `readlink` and `lstat` said that `/proc` and `/proc/self` are missing, and `lstat` said so of the links.

## Fix

For those two calls they are directories, and `exe`, `cwd` and `root` are links.

## Test

The tester's script failed without the fix, passes with it, and is `check/bugs/fixed/realpath-of-proc-self-exe.sh`. The script `home_apart` has the case too.

## Cost

None.

## Attempt to break it

The tester who found it, on 001cbb4a, resolved `exe`, `cwd` and `root` in C and Python, with the native answers. A repeated `exec` of such a model ran nothing again. It found [break-jail8-4](break-jail8-4-realpath-of-a-descriptor.md).
