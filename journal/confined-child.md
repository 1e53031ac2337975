# One confined child for every program

This replaces two decisions in [the review of the jail](runs/jail-review.md): to leave the memory of replays unbounded, and to put no limit on an examination.

## The problem

The jail confined a lab's code, but not ours. The ELF reader, the state decoder and the system calls all read what a stranger has
written, and they ran in the process that holds the CA's key. An independent check planted one index out of range in the system calls. One job
then stopped all three nodes, and stopped them again at each restart.

WebAssembly already ran in a child, so there were two mechanisms: `module.go` for the child, and `jailed.go` for native code in the parent.

## Where to draw the line

| option | traffic | |
| --- | --- | --- |
| `recover` in the parent | none | Not built. It catches a panic, but not a loop or a leak, and the key stays within reach. |
| a child that takes one step for each request | one exchange for each step | Not built. An exchange costs as much as 100 steps of the ocean ([programs](programs.md)). |
| **a child that does a whole run, answer or examination** (d52696d†) | none for a step; files in pieces | The jail's supervisor moves into the child that WebAssembly had. |

The parent cancels by killing the child, and the kernel then kills the jail. So the contexts, the pool of supervising goroutines and the
lock around a process's id all went from `native`, `whole` and `jail`. The built-in ocean stays in the parent, because it is our own code.

The child must still start and trace a process, and that process inherits its seccomp filter. Three ordinary calls would have let it reach
the parent. `ptrace` is allowed only with the requests that work on a process that has asked to be traced. `kill` is not allowed at all, so
the jail now ends a process with `PTRACE_KILL`. `fcntl` cannot set the owner of a descriptor, which is another way to send a signal.

## What it costs

Processor time outside the jail, in milliseconds, as medians of five runs side by side. The machine had 32 cores and a load of about 32, and
single runs varied by a third. The ocean is the C step function, at 200,000 steps and about 450 ms a run. The basin is an
executable with 100 MB of memory, whose run writes 722 MB of checkpoints and whose delivery reads 95 MB.

| | in the parent (1fffd0c) | first child (d52696d†) | tuned (e5b040f†) |
| --- | --- | --- | --- |
| ocean, a run | 46 | 66 | 50 |
| ocean, answering a delivery | 0.2 | 1.6 | 2.5 |
| ocean, examining it | 1.1 | 1.4 | 1.7 |
| basin, a run | 4,030 | 6,090 | 5,730 |
| basin, answering a delivery | 710 | 1,660 | 1,660 |
| basin, examining it | 680 | 1,150 | 1,020 |
| wake-ups in a run of the ocean; of the basin | 410; 12,300 | 760; 37,400 | 460; 24,300 |

A step costs nothing more. We expected copying to be the cost, and were wrong: a profile showed mostly wake-ups. The first child's guard woke every 20 ms and it
reported progress every 50, which was 4% of a run of the ocean. Now the guard of a native build wakes every 250 ms, and the gaps between reports double up to a second.

What remains is 1.3 to 2.4 ms for each megabyte that crosses, depending on the machine's load. For the basin's checkpoints that is about 2% of a
run of a minute, so a run should write few of them. These ways to carry them were tried on a scratch copy, two runs each, with pieces of 1 MiB:

| | wake-ups in a run of the basin | |
| --- | --- | --- |
| a pipe of the usual 64 KiB | 45,000 | |
| a pipe of 1 MiB | 21,000 | Linux gives a user 64 MiB of pipes. Past that, all the user's new pipes shrink, in other programs too. |
| **a socket pair** | 27,000 | It has no such limit. Windows keeps pipes. |
| a socket pair with buffers of 1 MiB | 22,000 | Its processor time was no lower. |

Reading ahead halved the wake-ups of an examination. To pass descriptors would remove the rest, but we did not build that. The trace store buffers and packs
its files, and some packs are not files at all, so it would be a second mechanism beside this one.

There is one more cost, which we had not foreseen. Each child has its own copy of the program, where all runs used to share one. For a Fortran model with
66 MB of libraries that is 160 MB in each slot. A job now counts three times its program's size as memory (539dc0c†). Children are used again, so a slot loads a program once.

## Whose failure it is

| what happens in the child | counts as | why |
| --- | --- | --- |
| a panic; too much memory; a step that never returns from our code | the job's, with no root | It would happen on any machine, but perhaps not at the same step, so nobody may commit to it. |
| it is killed, or dies without a word | the machine's | The kernel kills a child first when memory runs out. |

Two parties that meet the first kind bring about a trusted replay, and only that can end the job. `planted_linux_test.go` builds twinstep with bugs
in the reader, the decoder and the calls, through Go's `-overlay`, and runs three nodes and three workers.

That test found a gap. With the bug in the **decoder**, every run ended well and every answer failed. The job had used eight attempts after 40 s
and would have used 64, and each earned an honest worker suspicion. Now an answer on which the program fails counts like a give-back. A liar
gains nothing by claiming so: it earns the suspicion of silence, and gets that back only if the trusted replay's answer fails too.

## A node's memory and time

**Replays** (c2f67da†). The node's own worker now has a limit like any other, of half the node's memory. We considered a semaphore over all the
node's children, but a long replay would then hold up examinations. A job that does not fit is refused when it is submitted, since it might never end.
On a node with 126 GiB and four slots, four replays with a limit of 25,000 MiB ran one after another, and four of 16 MiB ran together.

**Examinations.** The review refused a deadline from the referee's timing of the first steps, because a model can be far slower later. The ledger
knows a better measure: how long the worker held the job, which covers every step. An examination gets a minute plus four times that. So
two colluders can no longer turn a run of a quarter of a second into ten minutes of the referee's time. On a run of 15 minutes the limit is an hour, and helps
little. A tighter one would have to assume that steps are even, and could then leave an honest job unresolved.
