# `/proc/PID/exe` was silently missing

Ids: clients4-6
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

Member 2 looked for its data beside `/proc/PID/exe`, with its own process ID. It was told that there is no such link, ran on its defaults, and `exec` exited 0.

## Cause

Only the files with a text in `/proc/self` had that second name.

## Fix

`exe`, `cwd`, `fd` and `root` are found below `self`, `thread-self`, the process's ID and `task/ID`. To ask whether any other unknown path in `/proc` exists still says no, as where `/proc` is not mounted. To open one fails by name.

## Test

`TestTheLinksInProcAreFoundByEachOfTheirNames`. Without the fix: `leads to ""`. The tester's script passes, and is `check/bugs/fixed/proc-pid-exe.sh`.

## Cost

None.

## Attempt to break it

An independent tester, on d7e9bb40, followed the links by each of their names. `readlink` was right, and `realpath` was not: [break-jail8-2](break-jail8-2-realpath-of-own-executable.md). What the fix leaves missing is [break-jail8-5](break-jail8-5-directories-of-proc.md).
