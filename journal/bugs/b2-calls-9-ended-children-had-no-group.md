# `getpgid` of a child that had ended failed

Ids: b2-calls-9
State: fixed
Found by: an independent test of the jail, on 88c8937c; the random sequences and a reading found the rest

## How it showed

So did `getsid` and `setpgid`. A session's leader could change its group. `SA_RESETHAND` also cleared an action's flags, and an ignored SIGCHLD became pending if it was blocked.

## Cause

Those calls looked only at living processes. The two rules for signals were missing.

## Fix

They look at one list, which has the children that nobody has waited for.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 87, 216 and 559.

## Cost

One more number in the state for each such child.

## What else was tried or weighed

The job's first process leads a session only in the jail. Linux's rule would refuse its `setpgid(0, 0)`, which succeeds at home, so it is exempt.
