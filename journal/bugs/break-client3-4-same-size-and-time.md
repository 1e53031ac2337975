# A job's file is taken for the lab's own if it has the same size and time

Ids: break-client3-4
State: open
Found by: an independent tester of the last fixes to the lab's commands, on 68ac7950

## How it showed

The trial of `program add` read `nml_a`. A job of a batch file was given other contents as `nml_b`, with the size of the lab's `nml_b` and its time to the nanosecond, as two files from one archive may have.
The model found the lab's table newer and used that, and `submit` exited 0. That is its answer at home after `cp -p`, but not after `cp`. With another time, the job is refused by name. ace4183 used the table too.

## Cause

The fix of [break-client2-2](break-client2-2-own-path-counted-as-replacing.md) knows a file that no trial asked for by its path, size and time, and not by its contents. So this one replaces nothing.
`exec` was not tried with it.

## Fix

One attempt was built and run, and not kept. It put each file's contents into its checksum. The job of the test was then refused, and one that was given the lab's own file still ran. But `program add` had to read every file below the folder:
with an unused sparse file of 8 GiB it took 25 s in place of 1 s, on a busy machine. And workers would get a checksum of contents that the lab has never sent, against which they could test a guess.

The second run of [times-2](times-2-only-a-later-member-compares.md) does not cure it, since this job is in no doubt. To put every such file in doubt was not built. Most jobs of batch files would run twice, with no way out,
and the last case of the script `times_beyond_doubt` would be refused.

Not yet tried: `submit` could tell the job that a file comes from its own path, which changes a format.

## Test

`check/bugs/break-client3-4.sh` is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
