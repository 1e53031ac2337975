# A job's processes take turns, each in its own pair of the host's

## The problem

Labs submit scripts. The jail refused even `./model && echo done`, and so also R, `make`, `subprocess` and `multiprocessing`.

## The decision

Each address space is one more jailed process, started like the first. Only one runs at a time, and the turn passes where a thread's does.
`fork` copies the memory, and `vfork` borrows it. Memory that is shared is copied to the others whenever the turn leaves a process.
Real sharing, or the host's own `fork`, would be faster. But the filter would have to allow `mmap` or `clone`, and the parent could no longer read a child's memory as a file.

- **One budget for a step goes round with the turn.** Meters belong to an executable.
- **An executable that the trial never reached has no meters, and counts instructions in translation.** We rejected running it at full speed under the timer of
  [automatic steps](automatic-steps.md): the first long stretch of `cdo` would send the job back to its last checkpoint, through the whole model. That option was not built.
- **A failure in any process fails the job.** Without `set -e`, a script would hide the jail's refusal, and both workers would agree on half a result.
- **Stacks are given by doubling.** Each process has addresses for an eighth of the job's memory as its stack, so 256 of them could have taken 32 times the limit.

## Figures

They are from a busy virtual machine, where differences under 15% are noise. They include fingerprints and digests, but no network.

A script that starts 300 processes, `for i in $(seq 100); do echo $i | sed s/1/2/; done`, takes 0.14 to 0.22 s natively:

| seconds in the jail, on four cores | free to move | staying on one core |
| --- | --- | --- |
| one job | 1.9 to 2.2 | 0.8 to 1.1 |
| four jobs | 1.6 to 1.9 | 1.0 to 1.3 |
| eight jobs | 1.5 to 2.8 | 1.0 to 2.8 |

A process and its parent wake each other at every call, which is slow across idle cores. So after 32 quick stops both keep to one core.
They leave it when the program computes, and after 50 ms in any case. To pin them for good would leave two jobs on one core of a full machine.
The jailed process sets its own cores, through the setup code, because a filter cannot tell a child's ID from the node's.

A script with about 67 s of model, then `cdo` twice and `gzip` on 50 MB, took 1.19, 1.20 and 1.04 times its native processor time, in three alternating pairs on a loaded machine.
That did not show the aim of 1.15. Its trial never reached `cdo`. In shorter runs `cdo` cost 3 s more than natively, mostly for stops, and 2 s more in a worker's first job, to lay it out. `gzip` cost about 2 s more.

### The script again

That script had not been kept, and a later run of `BenchmarkRanks` on it was stopped after 560 s with no figure. We feared a hang.
So we wrote another, [`measure/script`](../measure/README.md#what-one-program-costs), and ran it at 9ac44aa7, on cores that other work kept full. The figures include all of a worker's processes.

| `cost.py -- ./run.sh STEPS` | native processor time, in seconds | a worker's, over that |
| --- | --- | --- |
| 6,500 steps, in turn | 69, 91, 74 | **1.23**, 1.07, 1.08 |
| 5,500 steps, with `--together`, which cancels the host's drift | 69, 72, 62 | 1.08, 1.09, 1.13 |

Both medians are within 1.15, and one round of six is not. The jailed processes alone took 1.02 and 1.03 times native.

**Nothing hung.** `BenchmarkRanks` with three pairs ended by itself, after 822 s, of which 657 s were processor time. It runs the whole model eight times or more: to capture it,
to lay it out, and six times to measure. It prints nothing until then. So 560 s was too short even on idle cores. The run that was stopped left no record, so for that one this is an inference.

## What went wrong

- `env -i` crashed every program that it started. Without `LD_BIND_NOW`, the dynamic linker saves the host's registers in the room that our `cpuid` has promised. Now `exec` adds that variable.
- A pool of spawned Python workers was deadlocked. One had posted a semaphore and unmapped it within one turn, so its copy never reached the others.
- We kept `lscpu` missing, as it had been for Python's libraries. An independent check found that a shell then goes on with an empty count of cores. Now only Python misses it.
- The same check found that `[ -d /proc/$pid ]` was false for a live child, so a script went on before its model had ended.

## An independent reading of the rules and the code

It came after the code was written, and found no way to the host and no difference between machines, on one kind of processor. Four findings were confirmed by running, and fixed in 15676489:

- A call could grow a stack past the job's total memory, and `Restore` then refused an honest state. Each step now ends with the checks of `Restore`.
- Sleeping processes kept freed pages: eight held 241 to 302 MiB under a limit of 64. They now hold 48 to 61. By argument, the peak can still be three times the limit.
- `MADV_WIPEONFORK` did nothing in silence, and `sigsuspend` could block `SIGKILL`.

Its other findings had not been seen in a run. They were settled later:

| finding | what was done |
| --- | --- |
| Calls could fill heap that was never given. | A buffer that begins in free heap gets `EFAULT`, as in Linux. |
| `Restore` laid out up to 256 executables before it checked the total. | It checks after each. The cache still leaves those that it forgets to the garbage collector, since another job may be using them. |
| `kill(-1)` with many shared mappings could take minutes, uncharged. | A process that another ends gets one copy, and passes on only the locks that it abandons. A turn is also charged for each pair of mappings. |
| A run that notes chunks read the code again at each `exec`. | It reads each path once. |
| `prlimit64` ignored its pid. | It acts on that process. |
| A ready process gets its handler one call late. | Left. Linux does not promise that a running process is interrupted before its next call either. |
| `MADV_DONTFORK` does nothing. | Left. Only a child that would crash at home can tell, and a refusal would fail programs that are right. |
