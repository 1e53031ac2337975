# Step functions in the jail

The supervisor of these processes has since moved into [the confined child](confined-child.md).

**Problem.** The night's ratio counts on the lab's own build of its model. As a shared library that was 1.36, with no sandbox, so no volunteer could run it. As WebAssembly it was 4.5.
[The jail](jail.md) runs native code at full speed, but stopping a jailed process costs 25 to 45 µs and a step of the ocean takes 1.25 µs. A trace needs a fingerprint of every state.

## Where the fingerprints are made

| option | a run, against the bare model | |
| --- | --- | --- |
| the supervisor stops the process at each step | 20 (the prototype) | It remains as the slow path, for the one step of a dispute. |
| the process stops at the end of each stretch | not built: 447 steps for each stop would add 5 to 8% | |
| **the process takes a batch of steps, and leaves their marks and a copy of each stretch's last state** | see below | The supervisor does the SHA-256, so the process never touches the tree. |

The loop has to be inside the process. We considered writing it there as machine code, but the model also needs its C library started, and so a `main`. So the lab links one small C file,
`twinstep.c` (b818ccd). The same file lets the lab run its build outside twinstep.

The protocol's code still steps one state at a time. It first tells the instance which steps are coming (`program.Plan`), and the instance runs ahead that far. So cheats, replays and the referee share one loop.

**What the process leaves is hostile.** Its counts are clamped before they index anything. Its fingerprints only ever point to a step, and the supervisor checks one in each stretch against
its own, so a program that writes past its state fails with a clear reason. The supervisor reads its count of steps at each tick, which gives each step its own time limit.
At first it cut a slow batch short, but [a program could see that](bugs/jail-10-hidden-instruction.md).

One rehearsal could not use batches: `--misbehave reorder` must see each step's terms. At two stops a step, the night's 200 drifting runs would have taken a tenth of the fleet. It now computes with
the built-in ocean, which gives the same bits, and answers with the lab's build.

## Starting a process

We had taken a start to cost 0.6 ms. That is the jail's part. With the C library it was 4.8 ms of processor time, because glibc asks `cpuid` about the caches again and again, and each question is a stop.
A job starts four instances: two runs, an answer and the referee's check. A submission starts one for each job.

| the calm night at 4% of its size, timed alternately on an idle AMD EPYC | ratio | coordinators' CPU |
| --- | --- | --- |
| a process for each instance (b818ccd) | 1.33, 1.23, 1.23 | 3.4, 2.7, 3.5% |
| **a process is reset to the start of `main` and used again** (3f0a396) | 1.29, 1.19, 1.19 | 2.1, 1.7, 2.3% |

The host was busy during the first pair. A reset is safe after a hostile state, because a jailed process can change only its memory, its registers and our own tables of its calls, and all three are
restored. A process that has failed, or touched over 4 MB, is not kept. An operation of one step fell from 6.2 to 0.4 ms.

## Go's monitor thread

The ratio was still 1.17, where the built-in model had 1.03 on the same machine. We guessed at the number of stops, and made batches five times as long. That gave 1.16, 1.19 and 1.15, against 1.25 and 1.17: too
little to tell. A profile of the whole machine showed 5 to 6% of its time in the kernel's task switch, against 0.7% with the built-in model.

The cause was Go's runtime. When a goroutine enters a system call, a monitor thread polls about 50 times before it decides that the call has blocked. With every core busy, each poll preempts a jailed
process. On one core, twenty runs were switched out 6,276 times. Telling the scheduler at once that the wait will block cut that to 1,596, of which about 600 were other work on the machine (4e61a16). It takes
two functions of the runtime that Go has promised to keep. Before a short wait the hint only costs time, so it is given only if a recent wait was long.

Two smaller costs went with 171b58c. Handing marks over one call at a time took 1% of a run, so they are now copied in bulk. Asking 40,000 sizes one after another would have kept the fleet idle for 6 s,
so eight are asked at once.

## Where it ended

Timed alternately with `3160071`, the calm night at 6% of its size went from 1.52 to 1.13 by the medians, and the coordinators' CPU from 3.8 to 1.3%. The machine then made 27,000 task switches
a second, against 150,000 with the shared library. The night with faults, at 3.5% of its size, went from 1.50 to 1.24 and 1.20, and a third run was stopped after 170 s.
[The earlier figures](runs/earlier-figures.md#the-labs-own-build) have every figure.

Long runs, which pay almost only for the commitment, have 1.07 to 1.09. The fingerprint is about 3 of those points. We have not taken apart the 5 more that runs of a quarter of a second cost.
