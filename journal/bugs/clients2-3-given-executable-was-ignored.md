# A member that was given its own build of the model ran the lab's

Ids: clients2-3
State: fixed
Found by: an independent tester of the clients, on ace4183

## How it showed

With `exec --file 'cases/{1..2}' -- ./model`, and a `model` in each case, every member printed `10 layers` for 20 and 40. `exec` exited 0.

## Cause

A program's image is made from the lab's executable, and nothing noticed that a job's file covered its path. The run outside the jail would have shown it, but the copy there had no execute bit.

## Fix

At its first call, a job fails by name if it was given other bytes at the executable's path, or at the command's. A copy of the lab's executable is allowed, and can be run outside the jail.
A given library or interpreter line was not tried.

## Test

The script `given_names`. Without the fixes it stops earlier, at the case of clients2-4; the tester's script showed this one, and now prints `ok: refused`.

## Cost

Each build needs its own `exec`. A job that is given a copy hashes the executable once.

## Attempt to break it

An independent tester, on 8c6bdd8, reran the script. A given library, linked or loaded, fails the job, even if it is a copy of the lab's, with a reason that speaks of a just-in-time compiler.
A given script runs, but its `#!` line was ignored: [break-client2-3](break-client2-3-given-script-line.md).
