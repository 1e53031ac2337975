# An executable's job does not run at a low priority

Ids: b2-fleets-10
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: docs/volunteering.md, "It runs each job in a sandbox, at a low priority"; `worker --help`. PROMISES.md has no row for it.
Trigger: the default `--nice`, on a kernel with `sched_autogroup_enabled` and no cpu cgroup around the worker. The job takes half of a core that it shares with its owner's work.
Cause: the jail starts with `Setsid` (internal/sandbox/jail/start_linux_amd64.go:298). Each session is a scheduling group of its own, at nice 0, and a thread's nice counts only inside its group.
Repeats: 2 of 2. The built-in model takes 13%.
A fix that nobody has built: write the nice value to the jail's `/proc/PID/autogroup`, or do without the session.

## Test

`check/bugs/open/fleets/10-jailed-job-escapes-the-low-priority.sh` is expected to fail.
