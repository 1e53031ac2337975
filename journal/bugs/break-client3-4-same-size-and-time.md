# A job's file was taken for the lab's own if it has the same size and time

Ids: break-client3-4
State: fixed
Found by: an independent tester of the last fixes to the lab's commands, on 68ac7950

## How it showed

The trial of `program add` read `nml_a`. A job of a batch file was given other contents as `nml_b`, with the size of the lab's `nml_b` and its time to the nanosecond, as two files from one archive may have.
The model found the lab's table newer and used that, and `submit` exited 0. That is its answer at home after `cp -p`, but not after `cp`. With another time, the job is refused by name. ace4183 used the table too.

## Cause

The fix of [break-client2-2](break-client2-2-own-path-counted-as-replacing.md) knows a file that no trial asked for by its path, size and time, and not by its contents. So this one replaces nothing.
`exec` was not tried with it.

## Fix

A mount now has the checksum of the real path that the client read it from (`Mount.origin`), which the workers sign. A file that no trial asked for is the lab's own only if
it has the size and the time, and came from that very path. The Go and Python clients both send it.

An earlier attempt was built and run, and not kept. It put each file's contents into its checksum. The job of the test was then refused, and one that was given the lab's own file still ran. But `program add` had to read every file below the folder:
with an unused sparse file of 8 GiB it took 25 s in place of 1 s, on a busy machine. And workers would get a checksum of contents that the lab has never sent, against which they could test a guess.

The second run of [times-2](times-2-only-a-later-member-compares.md) does not cure it, since this job is in no doubt. To put every such file in doubt was not built. Most jobs of batch files would run twice, with no way out,
and the last case of the script `times_beyond_doubt` would be refused.

## Test

The last case of the script `times_beyond_doubt` fails without the fix. The tester's script now passes.

## Cost

What is signed and a receipt's statement change. A true copy of the lab's file, given from another path or by a client that sends no origin, counts as replacing it.
Such a job may run twice, and fails by name if it compares the times.

## Attempt to break it

On 6586a969 an independent tester gave jobs the lab's own files in seven ways, from a folder that was entered by a link, and ran two ensembles with `exec`. No answer was wrong.
A linked folder was refused needlessly: [break-client6-4](break-client6-4-own-file-in-a-linked-folder.md). A hard link at another path is refused, which is the cost above. So is a link to a file, as on 00d50ebd.
With that fix, the first script passes, and the Python client has its own file and a linked folder accepted, and a twin refused.
