# Random calls are compared with Linux

## The problem

Both workers and the referee share the jail, so each answer in which it differs from Linux can be a wrong result with a receipt.
Testers had found such differences one at a time, and each fix had added one special case.

## The design

`internal/sandbox/jail/whole/testdata/calls.c` makes 300 random moves from a seed, and prints every answer. It runs in the jail and on the real kernel.
The two texts must be equal, error numbers included. The jail may end a sequence early only with one of five listed failures by name.
A negative seed begins among files of the lab's, and every other one has given files over those.

| choice | the other option | why |
| --- | --- | --- |
| One C program on both sides | Go code that calls the kernel package | Forks, handlers and mapped pages need real processes. |
| Each seed has a random two fifths of the moves | All moves in every sequence | A write to a file with two names fails by name, and would end most sequences early. |
| A child acts only when its parent gives it the turn, and no call can wait | Free-running children | Linux's answers would depend on timing. |
| The native run drops its capabilities | Leave modes out | Root then meets files as their owner does, so every user gets the same text. That found b2-calls-4. |
| No sizes of directories, holes, times or order of names | Compare those on one file system | The test must pass on any host. |

## What it found

On 73c1dd27, 1,500 sequences agreed for only 48,924 of their 669,025 answers before each met its first difference. The causes are `bugs/b2-calls-*.md`.
Three reports were the test's own faults. Two came from the offset of a directory on ext4. The third was a rename to which two errors apply, and the test now takes either.
At first it hid faults of mappings, since it called `fstat` before most loads, and that stores a mapping. It now does so only after a file was cut.

After the fixes, 6,000 sequences in an empty folder had no difference, in 8 minutes on four busy cores. Nor had 1,200 among the lab's and given files, or some 560 on mappings.

## What it leaves out

Calls that wait, threads, `exec`, times, a full pipe, and [the open bug of private mappings](bugs/b2-known-20-private-mappings-and-closed-stacks.md). Linux counts a pipe's room in pages and the jail in bytes, so the two can differ in when a pipe is full.
It has run on ext4 and tmpfs, as root and as another user, but only on Linux 7.3.
