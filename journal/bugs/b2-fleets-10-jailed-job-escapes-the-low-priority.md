# An executable's job does not run at a low priority

Ids: b2-fleets-10
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: docs/volunteering.md, "It runs each job in a sandbox, at a low priority"; `worker --help`. PROMISES.md has no row for it.
Trigger: the default `--nice`, on a kernel with `sched_autogroup_enabled` and no cpu cgroup around the worker. The job takes half of a core that it shares with its owner's work.
Cause: the jail starts with `Setsid` (internal/sandbox/jail/start_linux_amd64.go:298). Each session is a scheduling group of its own, at nice 0, and a thread's nice counts only inside its group.
Repeats: 2 of 2. The built-in model takes 13%.

## Fix

A jailed process has a process group of its own, which keeps the terminal's signals from it, and no session.

## Test

`TestAProcessSharesOurSessionButNotOurSignals` in `internal/sandbox/jail` failed first. In the find's script the job now takes 9%.

## Cost

None. The filter of the jail's supervisor allows `setpgid` for a new group in place of `setsid`.

## What else was tried or weighed

The first form forgot that filter. The jail's own tests passed, and no real job could start. Writing to `/proc/PID/autogroup` would need that filter to allow opening files.

## Attempt to break it

An independent tester: Reran the script and read the change. The job took 10%.
