# A later member reads a made-up umask, host name or size of memory

Ids: b2-known-16
State: open
Found by: an independent test of the jail

## How it showed

Members that print those, or `OMP_STACKSIZE`, differ from a native run, and `exec` exits 0.

## Cause

The jail makes them up, and only the first member is compared.

## Fix

None. The options below were weighed on paper, and none was built.

## Test

`check/bugs/open/known/16-later-member-sees-a-made-up-machine.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

- To send the host name tells workers something private.
- To fail a job that asks would fail good runs: shells call `uname` when they start, and `qsort` asks for the size of memory.
- To run each job again on another made-up machine, and compare, leaks nothing. It doubles the cost of those jobs.
- **The umask can be mended:** it is not private, and could travel with the session. But under 002 or 027 every output would then get a `.twinstep-folder`, and a repeated `exec` needs a rule for a changed umask. Try this first.
