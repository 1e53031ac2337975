# `trusted.sh` holds more nodes than its limit

Ids: b2-fleets-6
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P204 ("at most 10").
Trigger: a small debt that outlasts `TRUSTED_LINGER`. The script drains its busy worker, the debt stands still, and it rents another. With a limit of 1 and a linger of seconds, it held up to three.
Cause: the limit applies to `$live`, which leaves out drained workers. Those keep their nodes for the rest of their runs, and then for their idle time.
Repeats: 3 of 3. With no drain it passes.
A fix that nobody has built: count every job against the limit, and reinstate a drained worker before renting.

## Test

`check/bugs/open/fleets/6-trusted-sh-passes-its-limit-of-nodes.sh` is expected to fail.
