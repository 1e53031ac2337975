# A given script ran with the `#!` line of the lab's

Ids: break-client2-3
State: fixed
Found by: an independent tester of the fixes to the lab's commands, on 8c6bdd8

## How it showed

With `--file 'run=b/{1..2}/run' -- ./run`, member 2's script began with `#!/usr/bin/python3 -O`. It ran without `-O`, and `exec` exited 0.

## Cause

The line is read once, when the program is made. The fix of clients2-3 looked only at the executable.

## Fix

At its first call, a job fails by name if it was given the command's script with another first line.

## Test

The last case of the script `given_names`.

## Cost

Such a member needs its own `exec`, or a command that names the interpreter.

## Attempt to break it

An independent tester, on 68ac7950, gave scripts with another line, and one that ends within its line. Both failed their jobs. With the interpreter in the command (`python3 run`, `python3 ./run`), and as an argument
of another script, a given file with another first line runs as at ace4183. Nothing was found.
