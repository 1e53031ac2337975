# A later member reads a made-up umask, host name or size of memory

Ids: b2-known-16
State: fixed in part
Found by: an independent test of the jail

## How it showed

Members that print those, or `OMP_STACKSIZE`, differ from a native run, and `exec` exits 0.

## Cause

The jail makes them up, and only the first member is compared.

## Fix

The umask and the size of memory travel with the session. Each batch has those of the command that submits it.

The groups and the login shell travel later too, in the job's `/etc/group` and `/etc/passwd`, so only when the user's name does. `getgroups` reads the first of those. If no trial has, and the user has further groups, the job fails by name.

`OMP_STACKSIZE` goes to every program that holds no runtime of OpenMP. [Since then](b5-jail-3-openmp-found-no-stack-size.md) the others get it too.

The host name stays made up. We built its sending, with a flag to hide it, and the script below passed. We took that out again: the name is private, and a default must not leak it. To send it only when asked
would spare nobody, since every shell asks. And a job on any scheduler sees another name than that of the machine which submitted it, so no model that runs on a cluster can rely on it.

## Test

The tester's script passes since [b3-wrong-3](b3-wrong-3-later-member-wrote-the-host-name.md).
`compare.txtar`, `TestAJobHasTheLabsUmaskAndSizeOfMemory`, `TestAJobHasTheLabsUser` and `TestAJobHasTheLabsGroupsOnlyIfItsTrialAsked` test the rest.

## Cost

Workers learn both numbers. Under a umask other than 022, outputs get a `.twinstep-folder`.

## What else was tried or weighed

- To send the host name tells workers something private.
- To fail a job that asks would fail good runs: shells call `uname` when they start, and `qsort` asks for the size of memory.
- To run each job again on another made-up machine, and compare, leaks nothing. It doubles the cost of those jobs.
- To send `OMP_STACKSIZE` would fail good runs, since each stack counts as memory.
- With the groups' numbers alone, `id` finds no names. The names can be private.
- The size was first made up whenever the limit was above the lab's memory. A trial has 16 GiB, so on a small machine it would have seen another size than its jobs.

## Attempt to break it

An independent tester: First runs and unchanged repeats held under umask 002 and 077, but adding a member under another umask is refused with no reason (b2-masks-1). A model that reserves a sixth of a 125 GiB machine now fails its trial, with clear advice. Later nights and gathers were not reached.

A lead from that attempt, seen once: a model that reserves a sixth of the memory now fails its trial on a machine of 125 GiB. It passed at 88c8937c, with a made-up size.
