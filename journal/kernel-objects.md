# The jail's kernel has Linux's objects, and an explicit encoding

## The problem

Labs submit scripts and MPI jobs, and the jail runs one process. A review of f12b5150 found why a second could not be added:

- One type, `Kernel`, had 252 methods over one table of 47 fields. Memory, descriptors, threads, files and Python's variables were mixed, so nothing said what a `fork` must copy and what it must share.
- One function, `endCall`, counted a turn, ended waits, chose the next thread and switched to it.
- The table's JSON was hashed into every state. To rename a field changed every root.

## The split

c12d5df5 changed no byte of any state. The map is at the top of `kernel/kernel.go`.

| object | methods | what `fork` or a second rank will do with it |
| --- | --: | --- |
| `Job` | 15 | It has the lanes, and gives out IDs. |
| `fileSystem`, `fileTable` | 68, 14 | All share them. Offsets, locks and pipes are here, as in Linux. |
| `Lane`, `clock` | 13, 9 | Each rank gets one. `Lane.schedule` will choose among the processes too. |
| `Process` | 69 | It decodes a call, and has the five below. |
| `addressSpace`, `threadGroup` | 28, 24 | `fork` copies the first, and `execve` replaces both. |
| `descriptorTable`, `fsContext`, `limits` | 11, 34, 1 | `fork` copies them. |

A shared object reaches the processes only through `Job.processes`. So these already cover every process: the last close of a file, waking the readers of a pipe,
and showing a write in a file's mappings. Package `whole` has the same three layers: `instance` makes steps and states, `lane` spends a budget, and `process` has the registers and the memory.

**Options, by argument.**

- *To embed the parts in one struct* would have kept every `k.name` as it was, and the change small. But any method could still reach any field, and it says nothing about a second process.
- *A package for each object*, as in gVisor, would let the compiler keep them apart. But files, mappings and descriptors call each other in both directions, so each border needs an interface first. That is left for when lanes run in parallel.

A script gave each field and method an owner, and rewrote each use as a path from its method's object. It printed the 23 uses for which we had allowed no path, and those were mended by hand.
They were the real tangles: the file system read a process's working directory, its memory and its `/proc`, and the table of files walked one list of threads.

**How we know that nothing changed.** For that one commit, `Save` still gathered the old table and wrote its JSON.

- The golden trace and the pinned roots of the corpus's 36 programs held. Each was compared, and none was skipped for another compiler.
- 242,527 random calls in 20,000 sequences ran on both kernels. One digest covered each answer, the memory, the files and the saved bytes after every call. The two digests were equal.

Two tests failed, and the fault was theirs. They set a seed after the kernel was made, and expected its process to get another ID. They now set the ID.

## The encoding

| option | why not, or why |
| --- | --- |
| JSON with fixed tags | A rename is then free. But many texts stand for one state, and a guess at the number of commas was the only bound on what decoding allocates. |
| Protocol buffers | Their bytes are not promised to stay the same between versions of the library, and a parser has no bound for each list. |
| Reflection over the structs | To move a field in the source would change every root. |
| **One function for each object, which both writes and reads** (852bb18b) | The order and the bounds are in one file, `state.go`. Writing and reading cannot disagree. |

Only the last was built. Its reader never fails: it takes what it can, within the bounds. `Restore` reads into a spare job, saves that, and requires the same bytes.
That one comparison refuses another version, a padded number, a number that is too large, keys out of order, a list that is too long, and bytes that are missing or left over.

JSON did have one merit: a new field was saved without anybody's thinking of it. A field that a restore loses would get an honest worker convicted.
So a test fills every field that has a capital letter, by reflection, and requires that each comes back.

The bound on the tables rose from 16 to 32 MiB. By our count, the longest names in all open files and mappings, with all pipes full, come to just over 16 MiB, and more as JSON. We did not try whether a program can reach that.

Every root changed. The files that the corpus's 36 programs write are the same as at f12b5150, byte for byte.

## What it costs

These are 15 alternating runs of each on one core, on a machine that was busy with other work: the best, and the median. The new side also has the three later fixes of rare calls.

| | f12b5150 | now | from |
| --- | --- | --- | --- |
| the saved tables of four threads and two pipes | 916 bytes | 283 bytes | the encoding |
| `Save` of those, once or twice in a step | 4.1 and 6.5 µs | 2.0 and 3.0 µs | the encoding |
| `Restore` | 17 and 24 µs | 11 and 17 µs | the encoding |
| three calls (`write`, `stat`, `getpid`), without their stops | 5.1 and 7.3 µs | 5.5 and 8.2 µs | mostly the split: four more allocations |
| the golden trace | 7.7 and 8.8 ms | 7.4 and 9.0 ms | within the noise |

So a call costs 0.1 to 0.3 µs more, beside the 12 to 88 µs of its stop.

## What processes still need

- A state has a count of lanes and of processes, but it must be 1, and `whole`'s header has one set of registers. `Restore` starts no process.
- A clock's words are in the memory of a process, because the program reads them without a stop. They must move with the turn.
- The file system dates a change by the first lane's clock.
- No descriptor remembers close-on-exec, and the locks of `fcntl` assume one process.
