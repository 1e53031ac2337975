# A lab's program runs in a child process

**Partly replaced.** Shared libraries had no sandbox, and gave way to [the jail](step-functions.md). The child process now serves [every kind of program](confined-child.md).

## The problem

A lab's model is C or Fortran. It can crash, hang, leak and hide state. The referee must run it on states that a cheat
chose, and nothing that it does may harm a node, end another job, or get an honest machine blamed. A step of the small
ocean takes a microsecond, so there is no room for a toll on each one.

All figures are from a 32-core AMD EPYC that was busy with other work (load 35 to 100), so trust the ratios more than the
times. The code is at e73d51d and 879221d, and the benchmarks at 6c99a3a.

## Where the process boundary goes

| option | cost | |
| --- | --- | --- |
| no child; wazero's `WithCloseOnContextDone` | 27 times native, against 3.5 (the earlier study) | and no help for native code |
| a child that takes one step for each request | the cheapest request, for a size, took 100 µs | not built: that is 100 small steps |
| **a child that does a whole run, answer or examination** | 0.22 ms for each, with a module; 9.5 ms with a library | |

The child is this binary again, so the pure packages run in it unchanged, and so do the cheats. The tape stays with the
parent and is written through the pipe: a bug in the program cannot reach other traces, or the key.

A module gets a new instance for each machine, so its child is reused. A library can spoil its heap, so its child serves
one operation; most of the 9.5 ms is this binary's start. That is 4% of a quarter-second run, and nothing to a real one.
Inside a child, each machine gets its own copy of the library's file, because `dlclose` does not promise fresh globals.

State sizes are asked one input at a time (0.1 to 0.2 ms), which tells at once which job crashed the program. A night of
40,000 jobs pays up to 9 s for that at submission. Sending them in groups would be the next thing to try.

| a committed run, 64 x 64, 20,000 steps, child's start included | processor time against bare `cc -O2` | target |
| --- | --- | --- |
| shared library | 1.20 | 1.3 |
| WebAssembly | 4.24 | 4.5 |

Medians of five, timed by turns (`BenchmarkCommittedRun`). Single timings varied by a third, so the margins are within
this machine's noise. A later seven gave 1.11 and 4.18.

## Telling a failed program from a failing machine

| the child | whose failure |
| --- | --- |
| reports a trap or an error, or exits inside a library | the program's |
| spends more than the limit's **processor** time in one call, or outgrows its memory | the program's |
| is killed by a signal, cannot map memory, or lacks a shared library | the machine's |
| is stopped, or starved of processor | nobody's |

The guard lives in the child, so it stops when the child does, and it ends a child whose parent has died. Go cannot
interrupt a module, so a garbage collection that met an endless loop would freeze the guard with everything else. The
child therefore collects only between calls.

The default of 5 s for a step is below the leader's 10 s of patience, so an endless loop is reported as what it is, and
does not earn one worker after another a timeout.

## What a real cluster showed

Three nodes and twelve workers, eight of them misbehaving, ran 300 jobs on a module and a library, beside one job that
loops for ever. All 299 accepted outputs matched the reference C, one job was rightly both-wrong, and only the misbehaving
workers had verdicts.

But nothing ran for the first 12 s. A node set admission tests for one program after another, so the loop held up the
other batch, and then every worker sat the same loop. Now each program's tests are set apart, and a job that fails gives
a test of state 0 alone, which is dropped as soon as there is a better one (ec4ddbc).
